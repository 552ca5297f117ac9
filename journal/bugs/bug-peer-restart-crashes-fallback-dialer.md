# A peer's restart ends a gateway that dialed it from a fallback socket

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** A gateway's session opened from a fallback socket, because the packets of its own port were dropped. When
  the peer crashes and restarts, the gateway exits with 1 and `viewcast: map::at`.
- **Cause:** `Dialer::handle_unknown_connection` finds the dial by IP address and port, but sets the timer under `source`,
  which includes the `socket_id`. `run_timers` then looks that key up with `dials_.at`. Clients use the same dialer.
  Fallback sockets came after 0.3.0.
- **Fix:** The timer is set under the dial's own address. No other timer or table is keyed by a datagram's source.
- **Tests:** `peer_restart_crashes_fallback_dialer` and `PathFailureTest.ARestartedPeerIsRedialed*`.
