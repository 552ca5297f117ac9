# A camera without key frames is blamed on the viewer's network

- **Found by:** An independent tester (a model).
- **Symptom:** A viewer waited for the key frame of a camera that ignores requests. The only problem was
  `viewer_losing_frames` at the viewer's site, with the remedy "check the viewer's Wi-Fi or cable". A camera that
  skipped 70% of its ticks gave the same problem.
- **Cause:** The gateway counts the stream as granted, and `check_viewer` in `site_diagnosis.cpp` attributes all missing
  quality of granted streams to the viewer.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `missing_keyframes_blamed_on_viewer`.
