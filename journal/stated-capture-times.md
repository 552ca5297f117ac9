# Live input states its capture times

**Problem.** `camera --live` and `audio send --live` inferred capture times from arrivals, with five estimators, and
passed them on as exact. A source that lags looks the same as one that pauses, so each rule had an input for which it
delivered old or private data as new, or dropped new data as old. Eight known issues had this cause.

**Choice.** The input states its times, or the operator declares a range of delays. Either gives an interval. The C API
takes its middle and half of its width, which the publisher adds to the clock error that every hop already carries.

| Question | Options | Choice |
| --- | --- | --- |
| A container for ffmpeg's timestamps | FLV has 31 bits of milliseconds. Matroska or NUT would need another parser | FLV, unwrapped to the nearest period of 24.9 days |
| Timestamps for audio | ffmpeg's ALSA input passes the wall clock through a smoothing filter, so its times are estimates. ALSA's buffer size is a bound | `arecord` with a declared delay, and `framed` for programs |
| The time of a write | The time of the read is wrong after a stall of the reader. A test for a full pipe depends on its size, and leaked 40 ms of an off period with 8 KiB | The last time at which the pipe was seen empty, checked every 2 ms |
| The backlog of a blocked writer | An empty pipe does not prove that the writer has caught up | The declaration includes a speed of twice real time. A stall costs up to twice its length |
| The nominal time of audio | The middle of each interval has the jitter of the arrivals, and the mixer plays by capture time | The end of the previous packet, while that is in the middle half of the interval |
| Ticks for live frames | A tick hides up to 1.25 periods of age | Only files get ticks |

A V4L2 timestamp is not the exposure either. The kernel's default is the end of the frame, and the UVC driver first
stamps a buffer when its first packet arrives. So the declared delays also apply to timestamps, and to `viewcastsink`.
That element read the pipeline's clock and the library's one after the other, so a stall between them made a picture
newer. It now repeats readings that are over 0.5 ms apart.

**Measured**, once each, with real processes and an emulated link of 40 ms:

- With stated times, the ten schedules of jitter, bursts and skipped exposures lose no frame.
- An x264 pipe of 15 fps with a bound of 100 ms delivers 150 of 150 frames. A second such camera in the same view is
  refused as `unsynchronized`, with the cause `clock_error`. A bound of 400 ms is refused as `unreachable`.
- Audio with a bound of 60 ms has a median error of 34 ms at the other site, and no gap in 20 s. The sender uses 3.4% of
  a core. Its source had started first, which cost the first 0.9 s.

No camera and no sound card was available.
