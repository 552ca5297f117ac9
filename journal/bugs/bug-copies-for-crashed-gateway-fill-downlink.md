# The copies for a crashed gateway overfill its downlink

- **Found by:** An independent tester (a model).
- **Symptom:** A track of 1 Mbit/s reached a downlink of 5 Mbps on two routes. About a second after the active gateway
  crashed, the subscriber lost 24 and 33 messages in two runs.
- **Cause:** A regression of [the copy for a replaced gateway](bug-replaced-gateway-misses-track-messages.md). Both routes
  added one, which makes five copies where the downlink is only known to hold four.
- **Fix:** A backup route adds none.
- **Tests:** `TrackAdmissionTest.TheCopiesForACrashedGatewayFitTheDownlink` and `copies_for_crashed_gateway_fill_downlink`.
