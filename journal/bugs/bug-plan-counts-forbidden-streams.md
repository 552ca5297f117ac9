# `plan` counts streams that a guest may not receive

- **Found by:** An independent tester (a model).
- **Symptom:** A guest who was limited to one studio also ranked four streams of another, and was refused them as
  `not_permitted`. That studio's uplink of 5 Mbps carried nothing, and `plan` gave its upgrade a gain of 25.5 points.
  Release 0.3.0 does the same.
- **Cause:** `read_viewers` in `status_reader.cpp` copies every ranked stream, whatever the cause of its refusal, and a
  scenario's viewer has no limits.
- **Fix:** A stream with that cause is left out of the recorded ranking. The gain is then 0.0 points.
- **Test:** `plan_counts_forbidden_streams`.
