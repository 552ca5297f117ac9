# Bug: graceful stop loses frames

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Six intra-coded streams slightly exceed an uplink, and have little slack on a 180 ms link. The active
  gateway gets SIGTERM and restarts, 12 times.
- **How it showed.** The test expected losses like those between the stops, [0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0]; got
  [0, 0, 0, 0, 9, 0, 0, 3, 0, 3, 3, 3].
- **Cause,** by reading. Both gateways send during the handover, and pace their links separately. [Earlier
  attempts](../graceful-stop.md) reduced the loss; reserving headroom cost quality.
- **In the simulator,** 288 stops of that scenario lose 84 frames, and the same windows without stops 16. Ranks 1 to 3 lose
  none. The lost frames are each tick's last, which arrive within 3 ms of their deadline without any stop. A stop takes that
  slack in three ways: the successor's clock error is up to 2 ms larger for 2 s, it keeps 4 ms more in the uplink's queue
  until it has confirmed the rate, and the restarted gateway's handshakes use the uplink.
- **Fix.** None. Failed attempts, in frames lost at the stops:
  - The successor takes the uplink's rate for confirmed: 92.
  - The standby pings until its clock error is within 0.2 ms of the active gateway's, and not 1 ms: 69, within the noise. With
    the first change too: 83.
  - A frame that lacks only the arrival margin does not give way to later ones: 271, and rank 4 lost 10% without any stop.

  The handshakes must cross the uplink, so a stream without slack can keep every frame only if admission leaves headroom.
- **A trace of the drops.** 144 simulated stops lost 5 frames, and the same windows without stops none. All were of rank 4,
  the last one admitted. `SendQueue::drop_if_late` dropped two of them unsent, 0.5 and 1.2 s after the signal, after they
  had been demoted in the send order. No send queue dropped the other three as late, and they were not traced further.
- **More failed attempts,** with links of 226 to 236 ms instead of a publish delay. 288 simulated stops lost 50 frames, and
  the same windows without stops 11. The losses begin 0.3 s after the signal and last to the window's end.
  - The standby's handshakes get 2% of the uplink: 50. With the restart after the window: 49, so they are not the cause here.
  - The successor sends no probes for 1.5 s: 45.
  - The standby's clock never counts as ready, so that it keeps pinging: 45.
  - As a diagnosis, the receiver takes a constant clock error: 49, and 8 without stops.

  That leaves the successor's pacing and its estimate of the uplink's queue, which we did not trace.
- **Test.** `tests/known_issues/cases/graceful_stop_loses_frames.py`, an expected failure. It is noisy: with four runs on four
  cores, 1 of 3 showed the bug, and the control failed too, with 5 lost frames against 2.
