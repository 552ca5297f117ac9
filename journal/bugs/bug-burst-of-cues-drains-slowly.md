# Bug: a burst of cues drains at a fraction of the rate that repairs have

- **Found by** an independent tester (a model), in the control of another case.
- **How it showed.** Once late messages were held to the track's rate, 5,000 cues of 216 bytes needed about 133 s
  instead of under 40 s.
- **Cause.** Late messages travel only as repairs, for which a hop has twice the tracks' rate and at least 0.45 Mbit/s. The
  publisher accepted them at the declared 64 kbit/s.
- **Fix.** The publisher also accepts late messages at the rate of repairs, up to 2 Mbit/s, of which its log holds 65 s. The rest of
  a burst still waits in the bridge, which counts it at its exit.
- **Test.** `LateMessageTest.ABurst*`.
