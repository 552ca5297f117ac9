# Bug: a track's stated time error is too small after an asymmetric route gets shorter

- **Found by** an independent tester (a model). 0.3.0 has it too, also before the route changes.
- **Promise.** The true capture time is within `capture_time_error_us` (`tracks.h`).
- **Trigger.** Two sites without a time source connect with 120 ms towards the subscriber and 20 ms back. The first
  delay then falls to 60 ms.
- **Expected and actual.** For about 6 s, messages were 50 ms off and stated 21 ms, in 3 of 3 runs. Without the change
  the bound held. In one run from 200 to 110 ms, they were still 89 ms off and stated 81 ms after 18 s.
- **Cause.** `compute_max_capture_error` in `src/core/playout/capture_timing.cpp` adds the message's estimated delay. That
  falls with the route, while the clock offset keeps the bias of the earlier route.
- **Fix.** An estimate is too late by at most the delay that it implies for the reverse route. Each gateway adds its hop's
  to `DataPacket::return_delay`, and the stated error includes the longer of the two delays.
- **Cost.** 3 bytes per packet. The deadline does not use the field. A gateway of 0.3.0 drops it, which leaves the earlier bound.
- **Tests.** The case `shorter_route_exceeds_stated_time_error`, `CaptureTimingTest.StatedErrorOfAMessageCoversTheReturnDelay` and
  `PeerClockTest.ReturnDelayCoversTheErrorAfterTheSlowerDirectionGetsShorter`.
