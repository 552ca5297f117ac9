# A late frame of a pipe costs the rest of its group of pictures

- **Found by:** An independent tester (a model).
- **Symptom:** One site, no fault, and a key frame every 7 frames as in the manual. Every frame meets its deadline, the
  stream stays granted, and `camera` logs no warning. 0.3.0 loses as many.
  - An FLV frame that reaches `camera --live` 70 to 175 ms late freezes the picture until the next key frame, at about
    half of the ticks' phases: 24 to 30 of 280 frames for 8 late ones.
  - A source that is up to 10% faster than the space freezes repeatedly. Of 240 frames at 16 fps, 58 are lost, and at 18
    fps none. With ffmpeg, 15.1 fps froze twice in 20 s, and 16.4 fps delivered 10 fps.
  - With `--free-running` and neither timestamps nor capture times, a frame that is 50 ms late does the same: 40 of 280.
- **Cause:** Playout takes one frame of a stream for each tick. `StreamBuffer::receive_layer` drops a second one
  as overtaken, and breaks the chain. `InputPublisher::publish_on_tick` makes such pairs from evenly spaced frames: it
  dates one frame by its tick, up to 1.25 periods after its exposure, and the next by its own earlier estimate.
  `InputMonitor::is_faster_than` leaves that mode only from 1.1 times the space's rate. In the third case, arrival times
  make the pair.
- **Fix:** A late frame gets the tick that it missed, and none of the 280 is lost. A faster input waits up to 2 periods,
  and omits the frame before a key frame, on which nothing depends: 15 of 240, which is its excess over the ticks.
- **Cost:** The frames of such an input are dated up to 2 periods after their exposure instead of 1.25. If it gains over
  0.75 periods between two key frames, it still loses the frames before the next one.
- **Fix of the third case:** One arrival cannot tell a late frame from a late exposure, but the next one can.
  `BurstSpacer` holds a frame that is over half a period late for half a period, at most 40 ms. If successors arrive
  meanwhile, it dates the burst backward from its last frame. With frames that are 35, 50, 60, 100 or 175 ms late, none
  of 280 is lost. Dating every overdue frame at once was rejected: it misdates the frame after a skipped exposure.
- **Its cost:** The first frame after a pause or a skipped exposure leaves up to 40 ms later.
- **Open:** A lag that lasts several frames and then ends at once: `ending_encoder_lag_breaks_chain` loses 16 of 280
  with the hold. The first lagging frames look like a slower source, and are published before the lag ends. Their times
  use up the ticks of the burst, whose frames would have to be dated after their arrival. By reading, a single late frame
  can also share a tick below 10 fps, where the hold is under 0.4 periods. FLV and `framed` capture times avoid both.
- **Tests:** `LiveTickTest`, `late_live_frame_breaks_chain`, `slightly_fast_live_input_breaks_chain`, `BurstSpacerTest`
  and `arrival_jitter_breaks_chain`. The second case first allowed exactly the 15 excess frames; it allows 17, because
  the number of waiting frames differs by up to two between the start and the end of the count.
