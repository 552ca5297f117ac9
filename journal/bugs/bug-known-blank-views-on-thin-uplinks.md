# Viewers are blank for seconds on thin uplinks

Found by an independent tester (a model). Without a fault, 4 to 6 of 32 viewers had no frame for over 2 s.

**Cause.** A blank had a fixed cost, which could lie below every price for as long as the views lasted.

**Fix.** Each viewer's cost doubles every 250 ms of its blank: up to 16 times, or twice if it also ranks a local stream.
It falls only while the site's views change, so with constant views it changes at most four times.

**Result.** `thin_uplinks` in the simulator at rate scale 0.1, generator seeds 3101 to 3110, which guided nothing: the
longest blank is 1.0 s against 4.3 s, and the mean quality 0.508 for both. In 30 s of constant views, four seeds have 1
to 9 joins against 3 to 4. The tester's case has no blank of 2 s.

**Failed attempts**, on seeds 2101 to 2110, where the longest blank was 6.3 s. One linear factor for the whole site left
5.0 s, because it also raised the bids of the viewers that had streams. Keeping the cost beside a second granted stream
left 5.6 s. No rise for viewers with a local stream left 5.5 s. The final rule gives 1.3 s.

**Cost.** On four sites with uplinks of two to four copies and 32 viewers with random views, quality falls from 0.619 to
0.598, and the longest time without any frame from 4.9 to 1.2 s. A viewer that has a local stream can still lack remote
ones for seconds there.

**Later.** [Another fix](bug-viewer-stays-blank-behind-other-viewers.md) covers local streams and large spaces.

**Test.** `AdmissionTest.ALastingBlankOutbidsTheSecondRankOfSixViewers`, which is restored.

**Afterwards.** With real processes, the tester's scenario of four such sites is marginal. Of three runs each, two had a
blank of over 2 s both before the later fix (one viewer, up to 2.1 s) and after it (up to four viewers and 2.7 s). On a
loaded machine, 1 of 4 runs failed before it and 7 of 8 after it, so that fix probably costs some of the margin.
[A third fix](bug-blank-viewer-outbid-at-its-limit.md) addresses that.
