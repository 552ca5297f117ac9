# A gateway that a rival replaces misses track messages

- **Found by:** A developer (a model), in the simulator.
- **Symptom:** A site's standby loses its sibling and its clients at once. The site's subscriber lost 5 messages of 20 ms
  with two sites, and up to 24 with three.
- **Cause:** The standby claims the site, and the other sites follow it. `DataSender` counts the replaced gateway as crashed
  until it is heard again, and sends both copies to the rival. The subscriber hears only the replaced gateway.
- **Fix:** Until it is heard, the replaced gateway gets a third copy, for at most a round trip and 1.2 s. All 72 simulated
  cuts then lost nothing.
- **Failed attempt:** A round trip and 0.2 s left 3 of the 72 with 8 to 12 lost messages.
- **Cost:** That copy is also sent after a real crash. It is omitted on a backup route, on a limited link, and once the
  uplink's share is 400 ms behind, so the loss remains there.
- **Test:** `IsolatedStandbyTest.LosingItsSiblingAndClientsAtOnceCostsItsSiteNoTrackMessage`.
