# Bug: non polling viewer starves others

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Four inter-coded streams use 12 of an uplink's 15 Mbps. A second viewer, inside the source's studio, does
  not poll.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0', 'a/1', 'a/2', 'a/3']; got [151, 151, 151,
  0], with {'a/3': 'bandwidth/uplink_full', 'a/0': 'granted', 'a/1': 'granted', 'a/2': 'granted'}.
- **Cause.** `viewer_core.cpp` expires each unpolled key frame and then requests another;
  `stream_buffer.cpp` does not consider whether the application takes frames. The gateway's back-off
  (`keyframe_router.cpp`) leaves about 1 per second.
- **Fix.** `PollMonitor` stops the requests once frames expire while a poll is overdue. They resume with the next poll,
  or after repeated stalls once polling has been steady for 500 ms.
- **Cost.** An application that always polls too late gets only the key frames that the camera makes anyway.
- **Test.** `ViewerCoreTest.RequestsKeyFramesOnlyWhileTheApplicationPollsOftenEnough`.
