# A takeover during an off period swaps outside subscribers

- **Found by:** An independent tester (a model).
- **Symptom:** The uplink's share held four of seven outside subscribers. After `air off`, a takeover and `air on`, three
  of the four were refused with `bandwidth`. With subscribers of 0.3.0, the takeover alone did the same.
- **Cause:** A regression of [an earlier fix](bug-takeover-swaps-admitted-tracks.md). A standby discarded its own admissions
  and followed the refusals that subscribers report. The state `off_air` hides a refusal, and 0.3.0 reports none.
- **Fix:** A standby keeps its admissions, except those that a subscriber reports as refused.
- **Still open,** by reading: A successor that itself started during the off period has neither source.
- **Tests:** `OutsideSubscriberTakeoverTest.WithoutReportedRefusals*` and `off_air_takeover_swaps_subscribers`.
