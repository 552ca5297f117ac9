# Bug: one newcomer with a wide view ends spectators who were admitted before it

- **Found by** an independent tester (a model), in the first version of the [admission](../edge-admission.md). No release had it.
- **How it showed.** On a 20 Mbps edge with 51 spectators of 2 streams, a newcomer with 16 cost 4 of them their picture, at each of its
  retries. View changes between studios of unequal rates also ended spectators.
- **Cause.** Any excess of 4% for 1 s ended the newest sessions, counted at the mean cost.
- **Fix.** Ranks beyond the mean length of the rankings are refused by the budget, and end nobody. An excess under 25% must last 15 s.
- **Tests.** `EdgeAdmission.ANewcomerWithAWideView*` and `ASmallExcessOfTheUplink*`.

The same tester saw a native viewer with a wide view ended and readmitted every 1.1 s, because a mean viewer fitted again. An ended
native viewer now waits 30 s. `EdgeUplink.NativeViewersWithoutRoom*` requires one refusal for each.
