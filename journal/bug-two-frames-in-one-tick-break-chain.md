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
- **Open:** The third case. Arrival times cannot tell a late frame from a late exposure, and moving the next frame's time
  would date it after its arrival. Not attempted. FLV and `framed` capture times avoid it.
- **Tests:** `LiveTickTest`, `late_live_frame_breaks_chain`, `slightly_fast_live_input_breaks_chain`, and the expected
  failure `arrival_jitter_breaks_chain`. The second case first allowed exactly the 15 excess frames; it allows 17, because
  the number of waiting frames differs by up to two between the start and the end of the count.
