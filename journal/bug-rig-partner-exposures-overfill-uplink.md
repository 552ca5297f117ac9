# The exposures for a rig partner overfill an uplink

- **Found by:** An independent tester (a model). It came with `RigPartner`.
- **Symptom:** A 30 fps sensor of 3.8 Mbps on an uplink of 6 Mbps is refused with `uplink_full`, although nobody ranks
  its partner of 15 fps. Before, a viewer got 150 of 150 frames.
- **Cause:** `CameraService::report_rig_partners` doubles the camera's rate regardless of demand and capacity.
- **Fix:** None tried. The gateway could report only a partner that some viewer requests.
- **Test:** `rig_partner_exposures_overfill_uplink`.
