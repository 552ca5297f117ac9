# Bug: a message that is resent after 60 s has a false capture time

- **Found by** `search-faults --tracks`, seeds 75, 103 and 131.
- **How it showed.** After a partition of about 60 s, the complete time passed a message that had not been polled.
- **Cause.** `make_capture_timing` assumed that nothing is older than 60 s on arrival. A repair is, by up to its route's delay.
- **Fix.** That bound moves back with the capture time that the hops state.
- **Test.** `CaptureTimingTest.IntervalContainsACaptureThatIsOlderThanTheLargestClockError`.
