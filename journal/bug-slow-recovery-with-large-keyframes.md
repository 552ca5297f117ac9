# Bug: slow recovery with large keyframes

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Six streams without layers, whose key frames are 8 times the other frames, fill 85% of an uplink. An
  active gateway crashes, eight times.
- **How it showed.** The test expected gaps of at most 1 s; got [1.33, 0.89, 0.84, 1.18, 1.35, 1.33, 1.25, 0].
- **Cause,** by reading. Every stream needs a key frame after the takeover, and a nearly full uplink carries them one
  after another.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/slow_recovery_with_large_keyframes.py`, an expected failure.
