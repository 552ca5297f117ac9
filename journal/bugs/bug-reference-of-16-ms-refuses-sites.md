# Bug: reference of 16 ms refuses sites

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Three sites have triggered cameras and references with an error of 16 ms, time.md's figure for Internet
  NTP.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0', 'b/0', 'c/0']; got [150, 0, 0], with {'a/0':
  'granted', 'b/0': 'unsynchronized/clock_error', 'c/0': 'unsynchronized/clock_error'}.
- **Cause,** by reading. `time_service.cpp` adds 2.5%, and the hops' margins then exceed 33 ms.
- **Fix.** From 14 to 16.5 ms the slack is 0.05 ms instead of 2.5%, at the cost of more updates from a noisy source. The hops from the cameras
  still count, so 16 ms need a LAN delay below about 0.2 ms. The simulator's LAN is slower, and refuses such sites.
- **Test.** `ReferenceErrorTest.TwoErrorsOf16MillisecondsLeaveRoomForTheLocalHops`.
