# A viewer gets no remote stream while others get their second rank

The first two were left open by [an earlier fix](bug-known-blank-views-on-thin-uplinks.md). A developer (a model) found
the third while fixing them. Figures are from the simulator unless stated.

**The viewer also ranks a local stream.** Its blank cost doubled only once. In a small space it now doubles twice, while
the site's views have been constant for 3 s. The case's blank falls from 8 s to 0.08 s, and the mean quality of its
seven viewers from 0.90 to 0.71. Test: `viewer_of_local_stream_gets_no_remote_one` in `tests/known_issues`.

A higher cost takes capacity from viewers that have no frame at all. Four sites with uplinks of 3 to 6 Mbps had 32 viewers
that change views every 5 s. On 12 seeds, 21 viewers had no frame for 2 s under the old rule, 86 with four doublings, and
30 with two at any time. The final rule gives 46 against 40 on 36 seeds, and a mean quality of 0.628 against 0.636. On
real processes and a loaded machine, the tester's case of that kind had a blank of over 2 s in 7 of 8 runs (at most
3.3 s), and in 1 of 4 with the old rules (3.5 s). Without the second doubling it had one in 1 of 2. A faster rise for
viewers without any stream changed nothing in the simulator. A viewer with a local stream can still lose to the second
ranks of about ten others, or of fewer for 6 s after its own view changes. The expected failure is
`viewer_of_local_stream_loses_to_many_viewers`.

**Other viewers of its site keep changing their views.** The second doubling then never came, and the blank lasted. It
now also applies once the viewer's own view has been constant for 6 s. Test:
`AdmissionTest.AViewerWithALocalStreamGetsARemoteOneWhileAnotherViewKeepsChanging`. On 56 seeds of four such thin sites,
with half of the views constant, 9 viewers had no frame for 2 s against 11, and quality was 0.513 against 0.510.

Failed attempts against many viewers, each on 42 seeds of those sites. Both pass the case, but harm other viewers:

| Rule | Views change | Times without a frame for 2 s | Quality |
| --- | --- | --- | --- |
| Four doublings at any time, the later ones after 250 to 1,000 ms each | Every 5 s | 11 to 14, against 5 | 0.45, against 0.499 |
| Three doublings with constant views | Once | 7, against 5 | 0.556, against 0.567 |

With constant views and the present rule, 2 of 84 seeds leave a viewer without any frame for 15 s. In the one that was
read, both of its streams were refused with `uplink_full`, by sites whose uplinks carry two or three copies.

**The viewer needs whole frames of a layered stream.** Only a refusal of layer 0 counted as a blank, so the cost never
rose. A refused upper layer now counts too. Test: `AdmissionTest.AViewerOfWholeFramesIsBlankWithoutItsUpperLayer`.

**The space is large (partly fixed).** The cost was fixed there. It now doubles twice, and a viewer that was blank keeps
it beside a second stream. Test: `AdmissionTest.ALastingBlankOutbidsASecondRankInALargeSpace`.

The table has the scenario of `flash_crowd_leaves_viewers_blank` for 40 s on four generator seeds, which guided the
choice. The last column counts the timeline's entries for flowing copies in the last 15 s.

| Rule | Longest blank | Mean quality | Mean changes |
| --- | --- | --- | --- |
| Fixed cost | 15.4 s | 0.513 | 220 |
| That of small spaces | 3.6 s | 0.464 | 535 |
| The same, kept beside a second stream | 3.3 s | 0.495 | 427 |
| That of small spaces, also rising during a rejoin | 2.3 s | 0.459 | 848 |
| Two doublings | 4.4 s | 0.488 | 333 |
| **Two doublings, kept beside a second stream** | 2.2 s | 0.495 | 303 |
| The same, also rising during a rejoin | 3.9 s | 0.512 | 268 |

**Open.** No rule kept every blank under 2 s: the chosen one has 2.1 to 2.7 s on 6 of 12 seeds of 10 s. These trees were
not at rest after 25 s under any rule, including the fixed cost. The case remains an expected failure.
