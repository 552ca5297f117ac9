# The format of frame packets

**Problem.** Nineteen 15 Mbps streams fit a 300 Mbps uplink only below 5.2% of overhead. IP, UDP and the session take
49 of 1,500 bytes (3.4%), and one parity symbol per 125 kB frame 1.15%. That leaves about 8 bytes per packet for
everything that says which frame a packet belongs to.

The overheads of options 1 to 3 are computed for a 125 kB frame; that of option 4 is measured.

| option | header bytes | overhead with one parity symbol | why not |
| --- | --- | --- | --- |
| 1. stream, number, capture time, size and offset in every packet | 24 | 6.3% | Loses the 19th stream. |
| 2. a short alias, with the description in some packets | 5, or 27 | 5.1% | Packets of two sizes break a GSO train, and the description needs a repair scheme of its own. |
| 3. a 12-bit alias, with the description at the start of symbol 0 | 5 | 5.0% | An alias recurs. An outage or a delay of exactly 4,096 frames could put a symbol into the wrong frame. |
| 4. as 3, but the distance to the segment's first packet number replaces the alias | 4 | 4.97% | chosen |

The session already carries a packet number that never recurs, so option 4 cannot confuse two frames and has no counter
that wraps. Its cost is that a lost symbol 0 holds up cut-through forwarding of that frame until it is repaired: one
frame in 5,000 at 0.02% loss.

Symbols of a segment have equal size, `ceil(bytes / count)`, in place of full packets and a short last one. Padding is
under one byte per symbol, a frame is one train, and parity is no larger than it must be.

Frames of more than 192 symbols are split into segments that each carry a description. That keeps the header at one
byte each for count and index, makes a segment one Reed-Solomon block, and needs no second, long header format.

**NACKs name packet numbers, not symbols.** A relay forwards past holes that it inherited and pauses a frame for a more
urgent one, so a receiver cannot tell from symbol indexes or from a timer what was lost on this hop. A gap in packet
numbers is unambiguous, and also covers a wholly lost frame, a lost description and a lost retransmission. The sender
looks the numbers up in a run-length history. The same reports detect an MTU black hole: 10 large packets lost in a row.

**Wrong guess.** Urgent control values were first sent once on a path that had carried 2,000 packets without loss.
Capacity probes reach that count in the first second, which proves nothing about the next minute, and the test of a
single lost packet measured 370 ms in place of 94 ms. Between sites the minimum is now two copies.
