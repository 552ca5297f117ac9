# Data must not overtake the state that guards it

The air state and the revocation list are states, whose retransmission backs off. Frames and events do not wait for
them. After a cut or a restart they arrived first, and were judged by an outdated state. Testers found that four times.

## The air state: a frame names it

Here the receiver knows more than the sender. A frame carries a digest of the `off` commands that its publisher knew when
it decided the mark. The gateway keeps, for each source, the digests since that source was last off the air, and marks any
other frame as private. An `off` for another camera therefore costs no frame. A track's message depends on no other, so
its capture time is enough.

Options that were rejected on paper:

- **The publisher's last acknowledgement.** Frames can be reordered around it, and a new publisher would lose its first frames.
- **The time of the frame's oldest picture.** If the gateway dates the `on` a millisecond later than the publisher, a whole
  decode chain stays private, and nobody requests a key frame.
- **A counter of commands.** Two partitioned siblings give different commands the same number.

The digest shares a field with the mark. It adds up to 4 bytes to a segment from a camera whose site has had an `off`.
Between a cut's end and the `AirReport`, about 0.2 s, the frames of a camera that has missed an `off` stay inside even if they are key frames.

## The revocation list: data waits for it

Here the sender knows more, and the receiver needs the list itself. Holding data for every unacknowledged list would stall
the whole space for a round trip at each revocation, and for seconds with a long list. So the `RevocationGate` closes only
for a list that is overdue. Servers exchange digests, so a session whose ends have the same revocations does not wait for
the transfer. A space without revocations sends no additional byte.

A list that arrives through a closed gate closes the gates toward edges too, because a restarted edge's children have waited as
long as it has. It does not close those toward gateways: a gateway that restarts with a new list would stall every link.

Frames of the 120 that follow the fault, in `tests/core/edge/revocation_gate_test.cpp`, at a round trip of 60 ms and an uplink
of 20 Mbit/s. Counts above 120 include frames from the end of the cut.

| Fault | Revoked viewer, before | After | Valid viewer, before | After |
| --- | --- | --- | --- | --- |
| A gateway is cut off, 3 durations | 4 to 8 | 0 | 120 to 121 | 119 to 120 |
| An edge is cut off, 3 durations | 6 to 9 | 0 | 120 to 123 | 121 to 122 |
| An edge starts without a list of 20,000 serials | 11 | 0 | 120 | 112 |
| So do an edge and its parent | 14 | 0 | 120 | 109 |

The same list on a running session costs a valid viewer no frame and no message.

## What remains

- On a running session, data passes a list for as long as its transfer makes progress, and for one retransmission timeout
  after that: a round trip and 410 ms. The status lists the receiver as unconfirmed meanwhile.
- If a list's only packet is lost, data waits for about a round trip, and frames near their deadline are lost.
