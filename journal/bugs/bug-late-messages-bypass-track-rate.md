# Bug: the OSC bridge loses cues that should wait their turn

- **Found by** an independent tester (a model).
- **How it showed.** Of 1,500 cues of 4,000 bytes, about 740 arrived on a healthy network. After 5,000 small cues, a
  stopped bridge exited with 0 although about 2,200 never arrived.
- **Cause.** A waiting cue keeps its arrival as its capture time. After one deadline the publisher accepted it as late,
  outside the rate, so the whole queue moved into a log that expired before repairs had emptied it.
- **Fix.** A late message may use only the rate that the track has left unused since its capture, or
  [the rate of repairs](bug-burst-of-cues-drains-slowly.md). A stalled source still
  delivers its backlog at once, but a burst waits in the bridge, which counts it at its exit. The exit also
  counts the published cues that no gateway has. A cue that waits for over 50 minutes, as it now can, keeps the privacy of
  its arrival; it used to become private.
- **Test.** `LateMessageTest.*`,
  `test_a_bridge_whose_cue_has_reached_no_gateway_exits_with_1`, `CueTimingTest.ACueThatIsTooOld*`.
