# Bug: dead viewer listed as watching

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer is killed.
- **How it showed.** The test expected no watcher after 7 s; got [{'site': 'a', 'viewer': 'display', 'is_outside':
  False, 'camera_indexes': [0], 'tracks': []}].
- **Cause,** by reading. `watchers.cpp` and the dashboard's `streams.ts` ignore `is_paused`.
- **Fix.** A paused viewer watches no camera, and the tree shows it as paused. Its tracks stay listed until its session
  ends, because they are still sent.
- **Test.** `Watchers.OmitAViewerThatHasStoppedResponding`.
