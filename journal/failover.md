# Failover inside a site

## Problem

An acknowledged view must survive a silent crash, with detection within 60 ms, on machines where a sleeping thread was
seen to wake 11 ms late. A graceful stop should lose no frame.

## Decisions

**No quorum.** Two gateways cannot form one that survives a crash. Frames are merged by identity and clients follow the
highest term, so two active gateways only waste bandwidth. We accept false takeovers and make them cheap. We built no
alternative.

**Silence counts only while the observer runs.** A poll adds at most 12 ms to a sibling's silence, however late it is. A
grace period after a detected stall would need a stall threshold and a second timer; the cap needs neither. Eight pairs of
real gateways ran 45 s on 22 cores at a load average of 28, with no takeover.

**Terms in every tree message.** The transport does not resend an unchanged state value, and roles and messages arrive in
any order. A session therefore keeps each topic's newest value, and a link replays it. Without both terms in the envelope, a
gateway that steps down and takes over again would replay state from its earlier term. It costs 3 bytes a message.

**Terms are not durable.** A site that loses all its gateways restarts at term 1, while peers hold a dead session with a
higher term for 10 s. Peers and clients therefore weigh liveness before the term.

**Resending.** A parent resends only frames completed after the old gateway was last heard, less a round trip and a frame
period; after a handover it resends none. With spare capacity and 30 ms links, no viewer misses a frame in a crash of
source, relay or receiver.

## What failed

*The first handover lost frames on a full uplink.* Unit tests and the first simulated runs showed no loss. On real
processes one stop lost about 290 frames over a second, and the uplink dropped 132 packets. The predecessor was draining its
backlog at the full rate while the successor started at the full rate; the loss then raised FEC and overloaded the uplink
further. Now each reports its uplink bytes to the other, whose pacer counts them. Frames missed in 8 stops of a source with
a full 200 Mbps uplink, where a 22 s run without faults missed 3:

| | separate pacing | joint pacing |
| --- | --- | --- |
| simulator, seed 1 | 352 | 18 |
| simulator, seed 2 | 15 | 9 |
| real processes | 121 | 6 |

On a source with more demand than uplink, 8 stops still missed 115 frames against 31 without faults. We did not find the
cause. We considered holding the successor's frames until the backlog has drained; that does not help a relay, which
receives on both gateways for a round trip.

*False `offline`.* The fault search cut a site's gateways apart. The cameras followed one, and the other told remote sites
that they were offline. A camera that is heard is now never offline while a sibling is unheard.

*False `unsynchronized` after takeovers* looked like a fault of the capture grid. Comparing translated with true capture
times showed errors of up to 30 ms, growing by 1 ms a second: the peer clock had learned a skew from a standing queue.

## What bounds `blank_ms` in a storm

The longest gaps on four seeds of `gateway_crash` were 447, 533, 486 and 565 ms in the simulator, against a target of 500.
The gaps that we traced were view changes to a far site within 400 ms of a fault on their path. The join's round trip,
the detection and the round trip of the takeover's announcement add up. Sending each stream to the standby too would remove
the last, at twice the downlink.
