# One acknowledged, paced rate for the tracks of a hop

Each hop sent two to four unacknowledged copies, and loss added copies. Four limiters, two spread intervals and writes to
the frames' capacity estimate compensated. Two more bytes per packet were enough to fail two of their tests.

`DataHop` now sends every first copy, and sends redundant copies only while its rate has room. `DataLineLimit` refuses
tracks whose first copies overfill a line. All figures are from the simulator, one run each.

| Step | Result |
| --- | --- |
| Use the transport's acknowledgements, and halve the rate on a queue | A 1.9 Mbps track on a 2.2 Mbps line: the queue fell from over 300 ms to 191 ms |
| Interleave first and redundant copies of a large message | Failed: 0 of 20 messages with 30 ms to spare. Redundant copies now follow the whole first copy: 20 of 20 |
| Drop the redundant copies of all tracks alike | Failed: a voice lost 5 of 1,050 messages beside a large track. Small messages now have a reserve, and a failed retry restores a limit sooner: 0 lost |
| Limit a link on its estimate alone | Failed: a stale estimate cost 28 of 525 messages. A link's limit now also needs a queue or a loss |
| Stop writing to the estimate | Failed alone: the track left no room for a probe, and 75 frames were missed. A probe now goes on top of the tracks' backlog |

## Not solved

- The takeover backlogs and the predecessor's copy remain, because the hop does not retransmit. Removing them was not tried.
- A successor's resent messages still overflow a 6 Mbps downlink with a 50 ms queue: 1 to 4 of 125 were lost in each of
  six seeds. Resending only one copy left 1 or 2, and was not kept.
- Messages of 8,192 bytes on a 1 Mbps line with a queue of 15 to 21 ms: 35 of 60 arrive in time.
- A crash at either end of a link of 168 or 178 ms lost no message in the simulator, so the loss that was seen there on
  real processes is unexplained.

## False congestion signals

Two simulator tests failed for a third of their seeds, which an unrelated change of message sizes exposed.

| Cause | Change | Failing seeds before, after |
| --- | --- | --- |
| A capacity probe's queue of 20 to 40 ms halved the hop's rate for seconds. The standby then lacked its copies at a crash | A queue counts only above 50 ms, or after 250 ms | 4 of 12, 1 of 18 |
| At 30% loss, an estimate needs over 2 s to recover from a dip, so a track that fitted was refused | An estimate that grows by 20% restarts the 2 s | 4 of 12, 2 of 18 |

The remaining seeds were not traced.

A line's limit followed each short rise of its estimate, so a refused track was listed as `available` for up to 0.6 s without a
message. `refused_track_listed_available` failed in 6 of 14 runs on a busy machine, and in 1 of 14 on a8ae903b. The limit now
rises only after 1 s, and 24 of 24 runs passed.

## The last fragments of a large message had no second copy

The two `large_message_overflows_*` cases were marked intermittent, which hid a regression. On idle cores, 17 of 48 runs lost
messages and one lost 11 of 12, whereas a8ae903b lost none in 48.

A packet trace showed the cause. The first copy lost its last fragments in the short queue. The hop had a low rate limit, and
admitted redundant copies in the order of the fragments: the first fragments got two or three, and the last ones none.

A redundant copy now leaves room in the window for the earlier copies of the message's remaining fragments. Then 2 of 96 runs
on two busy cores lost one message each, and none lost more. `DataHopTest` fails without the change.
