# Bug: key frames that a thin uplink makes late are refused as `unreachable`

- **Found by** a developer (a model), in the stored schedule 91003996, with first packets that were a few bytes longer.
- **How it showed.** A viewer of whole frames with a deadline of 202 ms was told `clock_error` and `missed_instants`. The key
  frames of its three layers took 85 ms on the source's uplink, and arrived 10 ms late. More capacity would have ended the refusal.
- **Cause.** The Forest judges each layer by itself, and by the longest deadline of the site.
- **Fix.** For a viewer with its own deadline, the gateway adds the transfer of the required layers' key frames at the parent's
  quoted capacity. If only that exceeds the deadline, the stream's status names the uplink or link. Frames are still sent.
  The viewer states that cause instead of `keyframe`, which would promise that the wait is short.
- **Test.** `StreamStatusTest.ParentThatIsTooSlowForWholeKeyFrames*`, and that schedule.
- **Open.** The schedule failed 3 of 16 such runs afterwards, and 8 without the viewer's part. In those three, another stream's key
  frames of two layers fall into one tick and miss the same deadline by 1 or 2 ms.
