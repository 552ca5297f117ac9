# A blank viewer is outbid by viewers that have a stream

Found by an independent tester (a model), whose case of [thin uplinks](bug-known-blank-views-on-thin-uplinks.md) still
failed about 2 runs of 3. In the one real run that was traced, a viewer lost its only stream, of rank 2, and stood
refused with `uplink_full` for 2.8 s. It waited for no key frame.

**Cause,** from reading and from the experiments below. Its blank cost stopped at 16, while the raised costs of viewers
that share a copy add up without limit. `enforce_rank_order` also divided that cost among the refused higher ranks.

**Fix,** for spaces of up to 17 sites:

1. The cost doubles up to 128.
2. Each higher rank gets the same raise, unless the viewer ranks a local stream.
3. A viewer that was blank keeps the cost on its best granted stream, as in a large space.

**Experiments.** The simulator ran a copy of the tester's scenario for 33 s: four sites with uplinks of 3 to 6 Mbps, and
32 viewers that change views every 5 s. A blank is a time without any instant. The last column counts the timeline's
entries for flowing copies in the last 30 s of 24 other runs, whose views are constant from 14 to 60 s.

| Parts, on 72 seeds that guided the choice | Blanks over 1 s | Over 2 s | Longest | Quality | Changes |
| --- | --- | --- | --- | --- | --- |
| None | 85 | 3 | 3.7 s | 0.588 | 270 |
| 1 | 90 | 1 | 2.7 s | 0.586 | 316 |
| 2 | 86 | 3 | 2.8 s | 0.577 | not run |
| 1 and 2 | 76 | 1 | 2.2 s | 0.577 | 397 |
| **All** | 61 | 0 | 1.9 s | 0.590 | 191 |

On 96 fresh seeds, blanks over 1.5 s fall from 19 to 5, and those over 2 s from 5 to 1. The longest falls from 3.4 to
2.6 s, and quality rises from 0.576 to 0.582.

**Failed attempt.** Part 2 in a large space: on 24 seeds of `flash_crowd_leaves_viewers_blank`, 12 had a blank of 2 s
against 9, and quality fell from 0.418 to 0.404. Large spaces are unchanged.

**Cost.** One blank viewer can take the second rank of eight times as many viewers. By reading, it can also interrupt the
only stream of more viewers, until their costs have risen.

**Tests.** `AdmissionTest.RefusedHigherRanksDoNotReduceTheBidOfABlankViewer` and
`AdmissionTest.ALastingBlankOutbidsTheSecondRankOfFortyViewers`. Part 3 has only the measurements above.

**Open.** One fresh seed of 96 still has a blank of over 2 s. With constant views, only 9 of 24 runs have no change at
all, against 8 before; the median is 2 changes in 30 s, and the worst has 68 under both rules.

**Part 3 is undone,** since it left another viewer blank for good (`ended_outage_leaves_viewer_blank`). The row "1 and 2"
describes the code; the figures for 96 fresh seeds include part 3.
