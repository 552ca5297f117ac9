# Extra copies of a track that fits overfill a downlink

- **Found by:** An independent tester (a model). A developer (a model) reproduced it.
- **Symptom:** On a downlink that fell to 3.5 Mbps, a track of 0.8 Mbps beside a voice stayed `available` and lost 93 to
  143 of 750 messages (3 runs). A stream got 93 to 163 of 225 frames.
- **Cause:** `DataDownlinkLimiter` counted two copies, which fitted. The backup route's copy filled the line, and the
  sender then added copies against the loss.
- **Fix:** The downlink counts as full after 2 s in which a queue delays every link, two copies take over 40% of the
  estimate, and all copies take over 80% or leave losses. The site then subscribes to no backup route, and sets the
  appended field `DataSubscriptions::is_downlink_full`, for which its parents send two copies. That ends once two copies
  take at most 40%. Six runs then lost 0 to 2 messages and no frame.
- **Failed attempt:** With losses as the only trigger, the state began after up to 20 s, and seven runs lost 0 to 43.
- **Cost:** While the downlink is full, no backup route covers the failure of a relay or a link, and less of other loss is
  repaired. Lost messages of 4,500 in six simulated seeds, before and after the fix:

  | Downlink | Gateways per site | Before | After |
  | --- | --- | --- | --- |
  | 3 Mbps, without one seed that refuses the track | 1 | 158 | 15 |
  | 3.5 Mbps | 1 | 10 | 45 |
  | 3.5 Mbps | 2 | 119 | 58 |

- **Remaining:** The cause of those losses was not examined. A parent of 0.3.0 ignores the field. With seeds 1 to 24,
  the scenario of the test below (2.8 Mbps) delivers fewer than 490 of 500 messages in six, and 23 in the worst.
- **Tests:** `TrackOverloadTest.AFullDownlinkGetsNoExtraCopiesUntilItRecovers`, and `track_copies_overfill_downlink`,
  which stays an intermittent expected failure.
