# Bug: an idle edge refuses every newcomer for bandwidth while its audience waits with sound

- **Found by** an independent tester (a model), in the first version of the [admission](../edge-admission.md). No release had it.
- **How it showed.** 300 spectators listened during an intermission on a 1,000 Mbps edge, and none of 30 newcomers got in.
- **Cause.** The expected rate of a waiting viewer was all sessions' rate, sound included, divided by the few that still had frames.
- **Fix.** Sound counts once. A rate is expected for each stream, so one wide view does not stand for the audience either.
- **Test.** `EdgeAdmission.NeitherAWideViewNorTheOthersSoundCountsForEachWaitingViewer`.
