# Bug: relayed site without readings

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Sites a and b meet only through the relay c, with a round trip of 80 ms, and the chronyd of a is
  unsynchronized.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0']; got [0], with {'a/0':
  'unreachable/clock_error'}.
- **Cause,** by reading. `clock_mesh.cpp` gives bounds only for direct sessions. time.md implies this under "Packets",
  but not in its table.
- **Fix.** A gateway passes on up to 32 of its bounds on third gateways, and the receiver adds its own bound on the
  relay. That starts 5 s after the session, and reaches across one relay.
- **Test.** `TimeTest.PacketsOfARelayProveASiteWithoutADirectLink`.
