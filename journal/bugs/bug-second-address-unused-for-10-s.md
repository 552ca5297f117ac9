# Bug: second address unused for 10 s

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Two sites know each other's IPv4 and IPv6 addresses, and the family that their session uses fails while
  the other works.
- **How it showed.** The test expected a gap of under 4 s; got 10.0 s, with the statuses ['GRANTED', 'UNREACHABLE
  NO_FRAMES', 'UNREACHABLE SITE_DOWN'].
- **Cause.** A handshake at the working address is rejected as `kAlreadyConnected` (`acceptor.cpp`;
  `dialer.cpp`), and the session is not moved.
- **Fix.** When a dialed address answers for a session that has been silent for `redial_timeout`, the dialer moves the
  session there, and the peer follows its next packet.
- **Test.** `PathFailureTest.ASilentSessionMovesToTheAddressThatAnswers`.
