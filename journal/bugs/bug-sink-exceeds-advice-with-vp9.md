# Bug: `viewcastsink` exceeds the advised rate with VP9

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Trigger.** A 30 or 60 fps camera in a 15 fps space, the manual's `vp9enc` settings, and an uplink of 3 Mbps.
- **How it showed.** The encoder produced 4.1 to 4.3 Mbps, and the other site got 0 of 150 frames, as `uplink_full`. At
  15 fps it produced 2.2 Mbps, and all arrived. So did those of `x264enc`, `x265enc` and `av1enc` at 30 fps.
- **Cause.** `EncoderControl::apply_advice` multiplies the rate by the ratio of the caps' frame rate to the space's,
  because an encoder divides by the former. The measured rates suggest that libvpx divides by the rate of its timestamps.
- **Fix.** The rate of `vp9enc` is no longer scaled by the frame rate of its caps. All 150 frames arrive.
- **Test.** `sink_exceeds_advice_with_vp9`.
