# Recording without playout, and a verdict from sequence numbers

## Problem

`record` was a live viewer. With three timely cameras at different phases and distances, release 0.4.0 kept 143, 2 and
140 frames in 10 s (`record_discards_timely_frames`). It judged a take by gaps in time, so it exited with 0 after an
outage of 0.6 s (`record_accepts_short_loss`), and with 1 after a pause in a cue track. `replay` inferred loss from its
gateway's silence.

## Choices

Each figure is from one run on a loaded machine.

| Question | Options | Choice |
| --- | --- | --- |
| Where to take frames | A branch in `ViewerCore`, or a class of its own | `FrameSubscription`, which a relay can use without playout. The same cameras give 149, 148 and 154 frames, and 0 lost |
| Where to form instants | In each reader, or in the recorder | The recorder merges the streams by tick. Frames wait for at most the deadline, and the message encodings stay as they are |
| What ends a stream | Reports from the camera through the tree, or its next frame | The next frame needs no protocol. A camera that stops before the recorder looks like one that is cut off, so that end is `unverified` |
| Withheld or lost | The gateway's `off_air` status, the last private sequence number, or a count | The envelope counts private frames, which is exact within one gap. An off period of 3 s gave 46 withheld frames, and 1 that was lost while the stream was joined again |
| The sites of a wildcard | An error without a list, or the known sites | `bundle` writes `space.sites`. An error would break every hand-written file, so those get a verdict that names its sites |
| The replay's exit code | The silence of the gateway, or receipts | Receipts, only for a publisher that asks for them. The gateway judges the deadline in its turn, so a paused gateway acknowledges nothing that waited in its socket |
| The replay's phase | One phase for the take, or each frame's tick | Each frame's tick. `replay_aligns_ticks_to_later_camera` delivers 123 of 124 frames |

A reliable subscription recorded all 8 cues across an outage of 4 s. A live one recorded 1.

## What was kept

A key frame every 2 s was meant to replace `RewindPolicy` and `StreamOpening`. By reading, it does not: older takes
have a single key frame, and a viewer that misses the first frame of a new take would still lose 2 s of that stream.
Both stay, as do the timing modes for files without ticks. Their removal was not tried.

## The order of simultaneous captures

Ordering a tick's frames strictly by capture time let clock noise shuffle a triggered rig's frames. After a replay's repetition, a
viewer does not wait for a stream that has just been silent, so a top rank that was not published first lost its chain.
`replay_freezes_when_cameras_start_together` failed in 4 of 20 runs, against none of 10 on a8ae903b. Captures within 0.9 ms now
keep the order of their streams, and 32 of 32 runs passed. The viewer's race itself remains, as in 0.4.0, for a viewer whose top
rank is a later stream.
