# Music at one space time, and OSC

## The problem

In the trial of 0.4.0, pages played the same music 94, 108 and 237 ms after its capture, because each played a track as early
as it could. Music had no start time, pause, seek or count-in, and OSC needed a program of its own.

## Stream ahead of time, or distribute the file

| Design | For | Against |
| --- | --- | --- |
| Copy the file to every site and page, and publish only the transport's state | A command acts after one route delay. An outage does not silence a studio. Lossless | Needs bulk transfer through gateways and edges, a decoder of every format in the page, and a wait after each load. A take needs the file too |
| Stream Opus with a lead in each message (chosen) | An ordinary track: failover, edges, access, privacy and takes work unchanged. A late joiner needs no state | A command is heard after the lead, 500 ms. An outage is silent |

Only the second was built. A message's play time is its capture time plus its lead, so it needs no UTC and works without a time
reference. The lead is the deadline plus 200 ms, so a delivered message is always in time for the output's buffer.

All commands are OSC messages, from the terminal, the page and the bridge, so there is one parser. liblo reads and writes messages.
Its server was not used: it listens on every interface, and does not give the bytes that the bridge forwards.

## Holding

A delay that follows the picture's latency would be shorter, but each change would skip or repeat music. The page holds for a
constant time that covers the deadline instead. A spectator with music on is therefore 700 ms behind by default, and new streams
appear that much later after a view change. In the browser tests, a hold of 3,000 ms released frames to the decoder at 2,976 to
2,980 ms, and a spectator behind an edge got the music 2,100 ms late and the frames at 2,083 ms. The differences are the allowance for
decoding and rendering. No screen was measured.

## What failed

- **The page was 3.5 to 5.8 ms late in the median, and up to 10.5 ms.** Chromium's `getOutputTimestamp` is a sawtooth of one buffer
  (11.6 ms) when the context's 48 kHz differs from the device's rate. The median of the readings is half a buffer off. Their upper
  envelope gave the same median as the native output at that site within 0.2 ms.
- With 10 readings before the first sound, one of three runs had an error of −8.5 ms, probably at its start. With 25, three further
  runs stayed within 2.6 ms. The seeds differed, so this does not prove the cause.
- **A pipe to `aplay` cannot meet 5 ms**, because nothing reports its buffer. `--device` uses `snd_pcm_delay`.
- **libsndfile cut off MP3 files with a variable rate and no Xing header**, at its estimate of the length: 4.9 and 9.7 of 30 s in
  two files. libmpg123 now decodes MP3.
- Subtracting the encoder's lookahead from the status's position reported "playing" at 59.9935 s for an entry at 60 s. The status is
  now read at the exact sample.

## Other figures

Without time references, on three cores of a machine with a load of about 100, one run had errors of −0.3 to −0.1 ms against the stated
time, and of −3.1 to +6.4 ms between the outputs. The emulated routes are symmetric, which is the best case without references.

Loading takes 0.9 s for 5 minutes of MP3 at 44.1 kHz, 1.0 s for FLAC at 96 kHz, and 9.9 s for an hour of MP3.
