# The exposures for a rig partner overfill an uplink

- **Found by:** An independent tester (a model). It came with `RigPartner`.
- **Symptom:** A 30 fps sensor of 3.8 Mbps on an uplink of 6 Mbps is refused with `uplink_full`, although nobody ranks
  its partner of 15 fps. Before, a viewer got 150 of 150 frames.
- **Cause:** [An attempted fix](bug-selected-exposures-miss-rig-partner.md) doubled the camera's rate regardless of
  demand and capacity.
- **Attempts:** Halving the advised rate helped only a camera that selects exposures and follows the advice. Doubling
  the rate only while a viewer ranks both cameras was not built, because that viewer still loses its first rank: it got
  0 of 150 frames of it with the doubled rate, and 150 without.
- **Fix:** `RigPartner` and the halved advice are reverted. No release had them.
- **Cost:** The lower rank of such a pair is refused with `phase_gap` again.
- **Test:** `rig_partner_exposures_overfill_uplink`.
