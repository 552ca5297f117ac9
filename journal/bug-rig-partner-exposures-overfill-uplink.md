# The exposures for a rig partner overfill an uplink

- **Found by:** An independent tester (a model). It came with `RigPartner`.
- **Symptom:** A 30 fps sensor of 3.8 Mbps on an uplink of 6 Mbps is refused with `uplink_full`, although nobody ranks
  its partner of 15 fps. Before, a viewer got 150 of 150 frames.
- **Cause:** `CameraService::report_rig_partners` doubles the camera's rate regardless of demand and capacity.
  A camera that divides its advised rate by the space's frame rate sent twice that rate, and stayed refused too.
- **Fix:** The library halves the advised rate while it selects two exposures per tick. An encoder that measures its
  frame rate then uses only half of the capacity. The bug is open for a camera that ignores the advice or selects no
  exposures. Not tried: the gateway could report only a partner that some viewer requests.
- **Tests:** `RigPartnerTest.ReportsTwoSelectedExposures*`, and `rig_partner_exposures_overfill_uplink` for the rest.
