# One verdict for a take

## Problem

Testers found nine wrong verdicts on takes. The recorder's status listed the gaps that its newest part had noticed,
`merge` had rules of its own for the time between parts, and a site's outage reached only the log of `record`. Nothing
compared a part with the cues.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| What a status reports | Its own rule, or the merge's | `make_take_report`, applied to the newest part as if the take stopped now. A restarted recorder's part does not cover the start, so no earlier file is read |
| A take that the recorder never rejoins | Read the newest files at the start, or a marker | An empty file for each open part. The last report of an unfinished file has no index, and the file may have many gigabytes |
| A take that the recorder has never heard of | | Only the other sites' answers show it, so the commands compare them |
| A take that `start` ends | `start` waits for it, or a later command reports it | `status` and `stop` report every take since the previous stop. A slow disk would otherwise delay the dancers |
| The time between the cue and the join | A permanent subscription with a buffer, or a stated tolerance | Tracks are fetched from the publishers' logs, and frames from the gateway's cache. A stream may begin 0.5 s late. A permanent subscription would keep requesting key frames, and count as a viewer |
| Sites that stop at different times | The earliest stop, or the latest | The earliest, since a site that has missed a stop ends at the next start. Only a stop that was sent off the air leaves a gap |
| The 3.2 s for which a gateway does not list an outage | Add them to every outage, a new field in the catalog, or watch after the stop | The last. Adding them would fail a recording for any listing, however brief, although exited publishers are fetched after an outage |

## The property test

`TakeVerdictTest` draws commands, crashes, cuts, and slow and failing disks for two sites. It uses the programs' stream
accounting, statuses and verdicts, with models of the network, the disks and the part's thread. It has no tracks.
5,000 seeds pass, and the tests run 300.

It found one bug in the first version: `stop` was confirmed although the take was incomplete, because a recorder that had
restarted was idle. The marker files are the fix.

"Exactly" has two exceptions, in which the files hold every frame and the verdict is still `unverified`. One is a fault
between the stop cue and the end of the part. The other is a restart that the gateway's cache bridges (4 of 5,000
seeds), since the merge does not compare sequence numbers between parts.

## Costs

`record` with a wildcard ends up to 1.5 s later if a remote site has no recorded track that confirms the end.
