# Bug: granted key frames never arrive

- **Found by** a developer (a model), beside [another bug](bug-recommended-keyframe-size-does-not-fit.md).
- **How it showed.** Key frames of 227 kB crossed a path of 20 Mbps and 180 ms. The viewer got no frame, and its reason
  stayed `keyframe`.
- **Cause.** The site's admission is right: without a slow last hop, every admitted size arrived. The last hop added
  20 ms, so each key frame was late, while the other frames were in time. The viewer took that for a wait. With a
  last hop of 6 Mbps, key frames of 95 kB did the same.
- **Fix.** A viewer counts the key frames that began to arrive since the last timely one. From the third, the reason is
  `unreachable`, with `late_frames` if one was complete. A gateway that knows the last hop's rate drops such key frames
  before their first packet, so it refuses the stream itself, with `last_hop_full` and the predicted delay.
- **Cost.** None measured. The stream still does not arrive, since the path cannot carry its key frames in time.
- **Open.** In some simulated runs the estimate of a slow last hop never falls, and the cause is then only `no_frames`.
- **Test.** `KeyframeTest.LastHopThatIsTooSlowForKeyFramesIsNamedUntilItRecovers`,
  `StatusReporterTest.KeyFramesThatAreAlwaysLateAreReportedAsLateFrames`, and `granted_keyframes_never_arrive`
  in `tests/known_issues`.
