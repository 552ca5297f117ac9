# In an outage, the cameras follow a rival without viewers

Found by a developer (a model), by reading the fix for `outage_moves_cameras_from_viewers`.

**Symptom.** A site had lost the other site, and its viewer reached only gateway 0. When the two gateways lost each
other, the viewer got 0 of 150 frames of its own studio, with the cause `no_frames`.

**Cause.** Clients ordered isolated rivals by their real terms. Only another site gives the higher term to the rival that
reaches more clients, so in an outage the former standby always won.

**Fix.** An isolated rival also announces how many kinds of client, and how many clients, it reaches. `GatewaySelector`
orders by those before the real term. It applies new counts once they have been unchanged for 220 ms, because the two
gateways count a joining or leaving client at different times.

**Limits.** If each rival reaches a viewer that the other lacks, one of those viewers has no cameras. By reading, a site
that knows no other site is never isolated, and its clients still follow the higher term. Ordering by counts there would
separate them from the clients of 0.3.0.

**Test.** `GatewaySelectorTest`, `IsolatedRivalsTest`, and
`tests/known_issues/cases/isolated_rival_without_viewers_takes_cameras.py`.
