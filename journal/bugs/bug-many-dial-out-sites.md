# Bug: many dial out sites

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** 32 sites that only dial out meet through one idle relay; one of them publishes, and the others watch.
- **How it showed.** The test expected frames at all 31 sites within 40 s; got 3 starved sites with 0 frames in all:
  {'s29': 'unreachable/site_down', 's30': 'unreachable/site_down', 's31': 'unreachable/site_down'}.
- **Cause.** `routes.cpp` gives adverts to at most kMaxAdvertReceiverCount = 28 neighbours (`parameters.h`),
  and `outbox.cpp` sends *routes* only to those. A site whose only neighbour is the relay then has no route at all
  (`diagnosis.cpp`), and nothing rotates or exempts it.
- **Fix.** A site sends its routes to every neighbour that prefers it. Only adverts stay limited to 28 receivers.
- **Test.** `RelayPathsTest.EachOfManySitesWithOneRelayAsItsOnlyNeighborGetsAStream`.
