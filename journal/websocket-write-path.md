# The write path of an edge's WebSockets

## Problem

A browser cost a gateway 0.17 Gbit per CPU-second. The target is 10,000 browsers of 3 Mbps on 8 cores, which leaves 53 µs
for one viewer's instant of 25,000 bytes, acknowledgements and view changes included. nginx with Nchan needs about 40 µs
for the same bytes as one message, and ranks nothing.

## Roofline

Shares of a profile of 600 viewers on one core, scaled to the 40 µs that an instant takes on idle cores. On loopback the
sender also pays for the receiver's TCP input, and this kernel zeroes every page that it allocates.

| Part | µs | Could it be less? |
| --- | --- | --- |
| One `send` with its copy, page allocation and delivery | 12 to 15 | Only with a real interface |
| AES-128-GCM with VAES | 2 | No |
| Receiving an acknowledgement: `epoll`, two `recv`, OpenSSL, Beast | 8 to 10 | Yes, with fewer acknowledgements |
| The last hop's schedule and the connection's objects, all cold in the cache | 10 to 12 | Yes, with denser state |
| Timers and wakeups | 3 to 5 | They vanish near full load |

So the floor is about 16 µs, and only about 10 µs of today's cost depend on the bytes. That is why dropping upper layers
frees little CPU time.

## Options

| Option | Result |
| --- | --- |
| Beast on Asio's SSL stream, as in 0.4.0 | Not measured, since it cannot serve the last hop: it needs a message's buffers until the kernel has taken them, and it makes one `send` for each record |
| Kernel TLS | Not measured: the kernel here has no `tls` module. OpenSSL 3.0 would also give it only one buffer for each call |
| OpenSSL with a BIO that collects all records for one `send` | 2.6 to 2.75 Gbit per CPU-second on a loaded machine, where nginx had 4.2. libcrypto, libssl and their two copies took 25% |
| The same, with `RecordWriter` for TLS 1.3 with AES-128-GCM (chosen) | Encryption takes 5%. In three alternating runs on idle cores, 10,000 viewers on 8 cores got 4 to 17% of their frames whole before this change, and 45 to 63% after it |

That comparison is not of `RecordWriter` alone: the same change rounded the hub's timer to 2 ms. By itself, it cut the share
of libcrypto, libssl, libIPSec_MB and `memmove` in a profile from 25% to about 10%, of which 4% now decrypt acknowledgements.

`RecordWriter` does what kernel TLS does: OpenSSL runs the handshake and decrypts, and hands over the sending key. The
danger is a repeated nonce. So the server sends no session ticket, takes over only if the handshake's last step wrote
nothing, and discards all that OpenSSL writes afterwards. Other ciphers and TLS 1.2 stay with OpenSSL.

With fewer acknowledgements and a calmer CPU budget in the last hop, the same 10,000 viewers got 99 to 100% of their frames
whole, and one core sent 5.5 to 6.2 Gbit per CPU-second, where nginx had 5.1 to 5.4.

Beast still parses requests and the clients' frames. Frames to the client bypass it, and need only their header.

## Handshakes

The first design ran handshakes in slices of 1 ms between two polls. They then counted as load. In a join burst the last
hop saw a full core and refused newcomers, whose retries kept the core full: 586 of 600 viewers stayed blank. That run's
clients also offered P-384, which browsers do not, and whose arithmetic dominated the profile. Now a handshake runs when
the loop has nothing else to do, or after 3 ms of other work, and spare time that it uses counts as idle.

When an edge with 2,500 viewers was killed, the gap was 2.2 to 2.7 s at p99. A connection's three steps each waited at the
end of one queue, so all completed late, and meanwhile each page dialed further edges, which did all the work again. Now
a begun handshake goes first, an abandoned one is skipped, and a ticket is cheaper (tickets.md). Together these
gave 1.1 to 1.2 s, and 1.4 to 1.5 s instead of 2.6 to 2.7 s after a pause. They were not measured apart, except that a
ticket now takes 0.08 ms instead of 0.6. The goal of 1 s is missed here. Six smaller edges met it in five of six runs. The next step would be
to let a full handshake queue take CPU time from the upper layers, which [handshake-scheduling.md](handshake-scheduling.md) does.

## Not tried

- Thousands of viewers on a network with delay or loss. The kernel here has no `netem`.
- CUBIC. The machine refused a change of the congestion control, so all runs used BBR, whose pacing costs CPU time.

## A non-author's reading of the record writer

Model-labelled, and by reading only. The nonce is the sequence number under one key, a key update resets both, and the record
count stays below the limit of RFC 8446. OpenSSL cannot send under the same key: tickets are off, the writer starts only if the
last handshake step sent nothing, and OpenSSL's later output is discarded. That also discards its fatal alerts, so a client that
sends a damaged record sees only a closed connection. No defect was found. This is no substitute for a security audit.

## The record writer by itself

One build with `RecordWriter`, and one that leaves every record to OpenSSL, ran at the same time on idle cores, with windows of 10 s.

| Gbit per CPU-second on one core | `RecordWriter` | OpenSSL | Nchan |
| --- | --- | --- | --- |
| 1,250 spectators of 3 Mbps, three runs | 5.54, 5.99, 6.14 | 4.56, 4.85, 5.06 | 5.12, 5.29, 5.36 |
| 450 of 12 Mbps, two runs | 9.31, 9.79 | 7.53, 7.78 | Not run |

It gains 24%, so it stays. Twice Nchan's figure would leave 19 µs for an instant, against a floor of 16 µs and today's 33 µs. A profile
with sound has 40% in the kernel, 8% each in AES-GCM and `make_schedule`, and no other function above 3%. That goal was not attempted.
