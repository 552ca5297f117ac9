# A restart made the error of a healed route permanent

**Found by** an independent tester (a model). Sites without a time source connect over 30 and 130 ms, the route heals, and a site's
gateways restart within 6 s. Instants then spanned 50 ms for good.

**Causes.** The error covers a [healed route](bug-late-frames-after-asymmetric-route-heals.md) only after it has rested.

- A new session inherited the offset before that, and saw no route change of its own.
- A session that inherited nothing followed the third sites' votes. That vote stood when their errors later covered both offsets.
- A queue in either direction hid the rest, or ended the doubt.

**Fix.** A session whose route is still asymmetric under the inherited offset when it is established covers its own estimate too. So
does one whose established voters no longer exclude it. A route's delay may return to its level after a queue.

In random simulated healings with restarts, of 2 to 5 sites, 57 of 80 broke a promise 19 s later before the first fix, 4 of 200 before
the second, and 0 of those 200 after it.

**Cost.** A lasting one-way detour on all of a site's links now costs one side of it after a restart too, as it does without one.

**Two tests of 0.3.0 required the wrong answer.** `RestartedGatewaysInheritTheOffsetFromTheirSiblings` and
`OnlyGatewayOfASiteInheritsTheOffsetFromItsPeers` required every stream during a detour from 80 and 80 ms to 180 and 80 ms, without
references. Shifting one site's clock by 50 ms turns their packets into those of this bug, so no gateway passes both. `DetourOrHealingTest`
keeps each original as an expected failure, beside its twin.

**Tests.** `DetourOrHealingTest.Healing*`, `HealedRouteTest`, and the case `rolling_restart_forgets_healed_route`.
