# New tracks and repeated track requests stalled a frame loop

Found by a reviewer (a model), who measured both.

**Cause.** Each change of a session's tracks erased it from every track's vector of listeners, which takes time for each viewer. The first packet of a track
did that for all wildcard subscribers. One message could also hold hundreds of requests, and each was applied.

**Fix.** A subscription stores its index among the listeners, and only the difference changes. A new track is appended to each session. Of a message's
requests, only the newest is applied.

CPU time of one `LastHop` with 16 tracks and wildcard subscribers, in alternating runs on a busy machine:

| | Before | After |
| --- | --- | --- |
| A new track, 1,000 viewers | 12 to 18 ms | 1.1 to 1.4 ms |
| A new track, 4,000 viewers | 115 to 153 ms | 4.2 to 6.3 ms |
| A message of 207 requests, 4,000 viewers | 4.2 to 4.5 ms | 0.03 ms |

A new track still visits every viewer once. If a session has an ended or silent track, its subscriptions are recomputed, in time that is independent of the other viewers.

**Tests.** `LastHopTracks.OnlyTheNewestRequestOfAMessageIsApplied` fails without the fix. `ListenersThatLeaveInAnyOrderCostTheOthersNothing` checks the indexes;
no test guards the first row's time.
