# Bug: idle line reported full

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A 100 Mbps uplink with a 5 ms queue carries 43 Mbps, falls to 3 Mbps for 6 s, and recovers.
- **How it showed.** The test expected no bandwidth refusal after 2 s; got one after 2.1 s.
- **Cause,** from a trace of the fits. The next probe comes after up to 1 s, and a second one must confirm it. Each
  increase is then at most fourfold and takes a round trip, here 360 ms. Three runs took 1.7 to 2.1 s. Faster retries
  [cost frames](../reason-replacement.md).
- **A second cause,** behind a token bucket of 500 kB. Probes fit the bucket, so the estimate rises during the fall, and
  that increase fails. `CapacityArbiter::record_lossless_backlog` then holds a link's rate for 30 s.
- **Failed attempts,** in the simulator, with queues of 5, 10 and 20 ms and four seeds each. None was kept.

  | Change | Refusal after the recovery, without a bucket | Runs of 12 with a bucket, still refused after 20 s |
  | --- | --- | --- |
  | None | 1.8 to 3.2 s | 3 |
  | Probe an idle, recovering link as soon as the last result is known | 1.5 to 3.4 s | 3 |
  | Accept an unconfirmed increase up to half the peak rate | 1.4 to 4.8 s | 7 |
  | Forget the failed increase when a drop trial fails | 1.8 to 3.2 s | 3 |
  | Hold a link's rate only above half its peak rate | 1.8 to 3.2 s | 0; all end within 4.6 s |

  The last one costs frames on a line that stays slow, because only frames can test a large bucket. In 12 runs of 50 s
  at 20 or 30 Mbps, the top rank lost 302 frames instead of 93.
- **Partial fix.** [A line without frames](bug-long-uplink-dip-blanks-viewer.md) no longer holds its rate. That hardly
  changes this case, whose time goes to round trips and to increases that fail under the first stream. On 12 simulated
  seeds, the last of the six streams returned after a mean of 2.2 s instead of 2.0 s without a bucket, and after 5.1 s
  instead of 5.9 s with one, at worst after 11.5 s.
- **Test.** `tests/known_issues/cases/idle_line_reported_full.py`, an expected failure.
