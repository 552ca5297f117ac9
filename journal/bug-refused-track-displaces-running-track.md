# A refused track takes a running track's share after an outage

- **Found by:** An independent tester (a model).
- **Symptom:** The uplink's share holds one track, and newer ones are refused. The site's only gateway is paused, or cut
  off from its publishers, for 12 s. Afterwards a refused track ran instead of the older one, for good, in 14 of 19
  outages. Release 0.3.0 kept the older one in 9 of 9. Outages of 3 to 7 s and restarts are harmless.
- **Cause:** The outage ends every session. Over 2 s after its first admission, `DataPublishers::admit_tracks` counts each
  publisher that connects as new, so the order of the handshakes decides. The start time, `is_refused` and
  `confirmation_time` would all tell which one was running.
- **Fix:** None yet.
- **Test:** `refused_track_displaces_running_track`.
