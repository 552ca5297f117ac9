# A checker written from the specification, then compared with a second one

## Problem

A checker that shares the implementation's reading of the promises confirms the implementation's mistakes. A second
checker, in Python, came with the specification. Ours was written from the specification's text alone and committed
before that one or the product's code was read. Then the two were compared, by reading and on real runs.

## Design

One replay per viewer keeps what the application knew (views, statuses, the view in effect). Each rule and each score is
an observer of that state, so no rule can disturb another. Tests plant one fault of each of the 18 kinds in a hand-made
run and expect exactly that violation, most of them beside the nearest allowed history.

## Where the two differed

| point | ours at first | the other | decision |
| --- | --- | --- | --- |
| Acknowledgement | needed for that exact view | a later view's counts | Theirs: a later view that survives a crash supersedes the earlier one |
| Stall during a timing window | subtracted | window not checked | Neither: the count restarts after it. The text excludes the window, and a view that is never answered is still found |
| 250 ms excuse for a dropped frame | stalls subtracted | not | Theirs: the library can always withhold the lower ranks, so this is no timing obligation |
| Empty view | exempt itself | also excuses the views before it | Theirs: it takes effect at once, and a later view answers for earlier ones |
| `switch_ms`, `blank_ms`, `view_refused_share` | from `view_sent` | from the scenario's ranking | Theirs: pose viewers are scored "whatever they request". Ours could be improved by requesting late |
| Reference ranking | at the moment of delivery | at the last 30 Hz pose | Theirs: the library cannot know a pose that it was not given |
| Refusal after the top stream arrived | not counted | counted | Theirs. This was the only difference seen on a real run: 0.007 against 0.060 on `spin_storm` |
| Ticks during `pause_viewer` | earn 0 | left out | Theirs |
| Share of key frames | not checked | at most a third | Added: requests could turn `interframe` into the easier workload |
| Recovery while a link's rate drifts | not required | required | Theirs. Ours still excuses a step in delay or MTU and loss of 10% or more |
| Status expiry | also at `view_sent` | only at instants | Ours: the text says so |
| Cause of `unsynchronized` | the source's gateway fault | any gateway fault | Ours, see below |
| Cause of `offline` | not a partition | also a partition | Ours: the true reason is `unreachable` |
| Camera that skips frames, viewer that repeats a request | found | not | Ours |

The stricter cause of `unsynchronized` paid off on the first real `gateway_crash` run. The other checker passed it, and
ours reported 8 refusals of cameras that were on the grid. They came from a clock estimator that drifted by up to 30 ms
under a standing queue, which also threatened promises 1 and 4. With the estimator rewritten there were none.

After these changes the two give the same `view_quality`, to four decimals, on seven real-process runs.
