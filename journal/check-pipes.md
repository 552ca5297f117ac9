# Independent check of live input

A non-author checked [stated capture times](stated-capture-times.md) on real processes. The verdicts are model-labelled.
No camera and no sound card was available.

## Bursts with a declared delay

Frames that arrived together got the same time, so a viewer dropped all but one, which broke an inter-coded chain.
`CaptureTimeSelector` now spaces them by 15/16 of a period inside their intervals, and the error covers the interval.
The table counts lost frames. The last column ran twice with the same result, and the others once.

| Schedule | The middle of the interval | Spaced by the publisher's measured rate | Spaced by the mean arrival rate (chosen) |
| --- | --- | --- | --- |
| 8 of 280 frames are 50 ms late | 40 | 0 | 0 |
| 420 frames in pairs | 390 | 384 | 0 |
| 420 frames in triples | 400 | 360 | 5 |

The publisher measures its rate from the selected times, so the second option feeds back into itself. The first triple
does not fit after the middle of its interval. Starting every frame at the beginning of its interval would make room,
but would double the error of every regular camera.

## Other finds

- **A sensor piped without `--live` got the times of playback.** A pipe now needs `--live` or `--playback`. Testing
  whether the writer runs ahead of real time was rejected: a slow transcoder looks like a sensor, and a sensor's backlog
  like a file. The cost is one more option for a piped file, also through `ssh`.
- **`viewcastsink` took arrival times as exact.** A source with `do-timestamp=true` now needs `max-capture-delay-ms`.
  A source behind a mixer, or one that stamps on arrival without that property, is not detected.
- **`--timestamp-clock` excluded `--max-capture-delay-ms`**, although the manual combines them. It now accepts it.

## Replaced tests

- `arrival_jitter_breaks_chain` and `paired_pipe_frames_break_chain` had been given stated times, which hid the
  regression above. They are dated by arrival again, with their old schedules and limits.
- The three `*held_pipe*` cases needed a latency below 30 ms. With six busy loops on each core, 1 of 336 frames was
  late, and one late key frame fails two of the cases. `AFrameAfterASkippedExposureIsNotDelayed` now requires that the
  reader delays no frame at all, whatever the load. One case remains, with a margin of 100 ms. A smaller delay outside
  the reader is no longer detected by these cases.
- The cases of lookahead, encoder lag, stalled audio and the ffmpeg cameras change their input and keep their
  assertions. The longer deadline of the lookahead cases lets a leaked picture arrive, so it does not weaken them.
- Six headerless audio formats get a warning instead of exit code 2. That is weaker by design, since valid noise must
  pass.
