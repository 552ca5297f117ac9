# `complete_time_us` ignores the clock error

- **Found by:** An independent tester (a model).
- **Promise:** Every message that was captured up to `complete_time_us` has been polled (tracks.h).
- **Symptom:** Without a time source, over a link of 120 ms one way and 20 ms back, 100 of 100 messages were polled after
  a `complete_time_us` that was up to 30 ms later than their capture. With time references, a paused virtual machine of
  a gateway or an edge put the value up to 0.4 s into the future.
- **Cause:** `DataReliableBuffer` takes the value from the estimated capture times of messages and idle reports, and not
  from their earliest possible times.
- **Fix:** It takes the earliest possible times.
- **Test:** `DataReliableBufferTest.TheCompleteTimePrecedesTheEarliestPossibleCapture`.
