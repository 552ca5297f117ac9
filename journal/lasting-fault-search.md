# A second family of fault schedules

Testers found streams that never arrived, which the search had missed: its faults heal, its spaces have at most 7 sites,
and its reference is a run that may lack the same stream. `--lasting` adds faults without an end, relays, dial-out
sites, large spaces and a check against the paths of the scenario. It is a separate family so that existing seeds keep
their schedules. The name marks it, because tests of the first family rely on a fault without an end being a failure.

**Planted bugs.** In seeds 1 to 100, `liveness.idle_path` finds `passed_on_term_is_outbid` (seeds 87 and 95),
`routes_reach_only_28_sites` (93) and `standby_reply_counts_as_reach` (32). It finds `inter_coded_layer_avoids_relays`
only once in 300 (seed 150).

**That patch now needs 1,000 schedules,** which is the script's default for this family. `path_check.cpp` is unchanged,
and the patch still fails both `RelayPathsTest.*WholeFrames*` tests. But by 11d4dc76, seed 150 fails without the patch
too, like [seed 170](bugs/bug-inter-coded-layer-stays-on-lossy-relay.md); the commit that changed this was not identified. On
d9a3993e, 13 of the seeds 1 to 1,000 fail without the patch, and seed 839 only with it. The next such seeds are 1013 and
1190, so the search is barely sensitive to this bug. Higher seeds also show
[streams that stay refused](bugs/bug-stream-stays-refused-beside-idle-relay.md).

**False alarms that were removed.** 15 of the first 200 schedules broke `leaked_subscription` after a cut between
siblings. In the one that was measured, the superseded gateway kept edges and sent no payload on them; in two others, a
takeover came 10 s after a one-way cut and restarted the lingering. 5 broke `air.stuck`, because the last request went
to a gateway that was down or cut off. One local stream was refused for the clock error of a higher rank on a congested
path.

**Seeds 1 to 1,000** then have 17 failures. 14 are recorded in the `bug-*` files that name `--lasting`, or resemble one
there (980, not analysed). 3 appear to be false alarms of older rules, which were left as they are. In 157, the stated
delay fits the full queue of a relay, which `false_cause` does not count. In 310, it is that of the direct link, while
the shorter path loses 57%. In 597, the only link becomes too long during the second that a recovery has.

**Not in CI.** At 1.7%, any change of timing would fail a batch of 100 four times in five.
