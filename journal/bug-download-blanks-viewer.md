# A download on a shared line blanks a viewer

- **Found by:** An independent tester (a model).
- **Symptom:** Two viewers of 1 Mbps share a line of 10 Mbps with a queue of 150 ms. A TCP download (Reno) starts. In 9 of
  10 runs, two of them of release 0.3.0, at least one viewer was refused with `last_hop_full` until the run ended, 25 to
  50 s later. For the other viewers the same stream passed that queue in time. With a queue of 50 ms, gaps of seconds occur
  at times.
- **Cause:** Not confirmed. The download's slow start lowers a path's estimate below one stream before its queue is
  recognized as responsive traffic. The drain and refill tests then seem to lack the frames that they need.
- **Fix:** None yet.
- **Test:** `download_blanks_viewer`.
