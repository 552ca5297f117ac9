# Bug: slow recovery with large keyframes

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Six streams without layers, whose key frames are 8 times the other frames, fill 85% of an uplink. An
  active gateway crashes, eight times.
- **How it showed.** The test expected gaps of at most 1 s; got [1.33, 0.89, 0.84, 1.18, 1.35, 1.33, 1.25, 0].
- **Cause.** Every stream needs a key frame after the takeover, and a nearly full uplink carries them one after another.
  The simulator shows the same, with gaps of up to 1.96 s in 48 crashes, and no violation: the late streams are refused
  with `keyframe`, and instants without them resume in time.
- **Fix.** None. At 170 ms, no resent frame meets its deadline, so all six chains break. The uplink carries 84 kB in a
  period. A key frame takes 83 kB, and each stream that has resumed takes 10.4 kB of every period, so six key frames need
  9.6 periods, or 0.64 s. The source learns of a receiver's crash after 0.22 s, and the last key frame travels for 0.17 s:
  1.03 s at best. Between that and 1.96 s, the source asks for two key frames that do not fit together, and waits 0.65 s
  before it repeats the lost one. That part could be improved, and was not tried. Sending every stream to the standby too
  would keep the chains, at twice the uplink.
- **Not a regression.** `studio_day` at a rate scale of 0.1, with viewers of whole frames and six crashes on each of five
  seeds, misses 17 recoveries in 0.3.0 and 12 now. `view_quality` is 0.569 and 0.564.
- **Test.** `tests/known_issues/cases/slow_recovery_with_large_keyframes.py`, an expected failure.
