# A stopped rig is not `offline` for 10 s (open)

- **Found by:** A developer (a model).
- **Symptom:** A connected rig stops publishing, and is `offline` only 10.1 s later. So is a triggered camera.
- **Cause:** Its frames may still be in its pipeline, whose length nothing reveals before the first frame.
- **No fix is possible.** A rig whose pipeline grows to 4 s makes the same calls, for 4 s, as one whose encoder has
  stopped. `CamerasTest.ACameraThatPublishesTooLateIsNamedAndNeverOffline` requires that the first is never `offline`, so
  the second cannot be `offline` within 3 s. The delay of earlier frames does not bound that of the next.
- **Expected failure:** `stopped_rig_is_not_offline` in `tests/known_issues`.
