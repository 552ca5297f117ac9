# Bug: the wait for a backup route delays audio (open)

- **Found by** an independent tester (a model). 0.3.0 passes the test.
- **Promise.** `audio receive` plays the messages that arrive in time at `--delay-ms`.
- **Trigger.** The subscriber's own link fails for 30 to 50 ms. The track's route takes 20 ms, and its backup 260 ms.
- **How it showed.** In 3 of 3 runs, the track then played 306 ms after capture instead of 150 ms. In another run, the
  output had silences of 225 and 320 ms, against at most 45 ms with 0.3.0.
- **Cause.** `DataBuffer::get_release_time` holds later messages for the backup route, which does not repair a loss on
  the last hop. `PlayoutDelay` takes that wait for the track's latency.
- **Test.** `backup_route_wait_delays_audio`.
