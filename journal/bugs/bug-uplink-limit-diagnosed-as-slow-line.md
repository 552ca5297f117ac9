# Bug: uplink limit diagnosed as slow line

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A studio with an ample line has uplink_limit_mbps = 2, so streams are refused. The operator reads the
  status and runs `plan`.
- **How it showed.** The test expected no advice to buy a line; got status: ["Stop other uploads there, lower the
  cameras' rates, or buy a faster uplink."]; plan: ['upgrade nyc from 1.981/200 to 101.98/300 Mbps up/down: +28
  points'].
- **Cause.** The status lacks the limit (`refusal_diagnosis.cpp`, `status_reader.cpp`).
- **Fix.** The status has the limit. While it sets the capacity, the remedy and `plan`'s option are to raise it. An
  upgrade that would exceed a limit names it.
- **Test.** `tests/known_issues/cases/uplink_limit_diagnosed_as_slow_line.py`, and
  `Upgrades.NameAnUplinkLimitThatTheyNeedRaised`.
