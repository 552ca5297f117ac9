# Bug: stale dancers after gateway restart

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A site's track "dancers" stops while the viewer's only gateway is killed and restarted, as when their
  machine reboots.
- **How it showed.** The test expected positions [(0, 0, 0)], ranking ['nyc/0'] and about 30 instants in 2 s; got
  positions [(8.0, 0.0, 0.0)], ranking [] and 0 instants.
- **Cause.** Only a gateway's message clears `live_dancers_` (`viewer_core.cpp`), and a new gateway sends
  none until it has itself received a position (`dancer_service.cpp`).
- **Fix.** The viewer keeps each gateway's positions, and applies those of the gateway that it follows, or none.
- **Test.** `ViewerCoreTest.LiveDancersEndWithTheGatewayThatSentThem`.
