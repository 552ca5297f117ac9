# A stopped rig is not `offline` for 10 s (open)

- **Found by:** A developer (a model).
- **Symptom:** A connected rig stops publishing, and is `offline` only 10.1 s later. So is a triggered camera.
- **Cause:** Its frames may still be in its pipeline, whose length nothing reveals before the first frame.
- **Fix:** None. A shorter timeout would call a long pipeline `offline`.
- **Expected failure:** `stopped_rig_is_not_offline` in `tests/known_issues`.
