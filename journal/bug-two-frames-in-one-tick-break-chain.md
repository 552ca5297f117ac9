# A late frame of a pipe costs the rest of its group of pictures

- **Found by:** An independent tester (a model).
- **Symptom:** One site, no fault, and a key frame every 7 frames as in the manual. Every frame meets its deadline, the
  stream stays granted, and `camera` logs no warning. 0.3.0 loses as many.
  - An FLV frame that reaches `camera --live` 70 to 175 ms late freezes the picture until the next key frame, at about
    half of the ticks' phases: 24 to 30 of 280 frames for 8 late ones.
  - A source that is up to 10% faster than the space freezes repeatedly. Of 240 frames at 16 fps, 58 are lost, and at 18
    fps none. With ffmpeg, 15.1 fps froze twice in 20 s, and 16.4 fps delivered 10 fps.
  - With `--free-running` and neither timestamps nor capture times, a frame that is 50 ms late does the same: 40 of 280.
- **Likely cause:** Playout takes one frame of a stream for each tick. `StreamBuffer::receive_layer` drops a second one
  as overtaken, and breaks the chain. `InputPublisher::publish_on_tick` makes such pairs from evenly spaced frames: it
  dates one frame by its tick, up to 1.25 periods after its exposure, and the next by its own earlier estimate.
  `InputMonitor::is_faster_than` leaves that mode only from 1.1 times the space's rate. In the third case, arrival times
  make the pair.
- **Fix:** None yet. With FLV, `--free-running` avoids the first two.
- **Test:** The expected failures `late_live_frame_breaks_chain`, `slightly_fast_live_input_breaks_chain` and
  `arrival_jitter_breaks_chain`.
