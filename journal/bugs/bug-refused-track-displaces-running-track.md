# A refused track takes a running track's share after an outage

- **Found by:** An independent tester (a model).
- **Symptom:** The uplink's share holds one track, and newer ones are refused. The site's only gateway is paused, or cut
  off from its publishers, for 12 s. Afterwards a refused track ran instead of the older one, for good, in 14 of 19
  outages. Release 0.3.0 kept the older one in 9 of 9. Outages of 3 to 7 s and restarts are harmless.
- **Cause:** The outage ends every session. Over 2 s after its first admission, `DataPublishers::admit_tracks` counts each
  publisher that connects as new, so the order of the handshakes decides. The start time, `is_refused` and
  `confirmation_time` would all tell which one was running.
- **Fix:** The 2 s count from each publisher's connection. A track that is admitted and older than that keeps its share.
  Newly connected publishers follow, by start time, with the refused and the stalled ones last.
- **Cost:** As in 0.3.0, a stalled publisher whose session has ended can displace a track in that track's first 2 s.
- **Tests:** `refused_track_displaces_running_track` and `TrackAdmissionTest.TheRunningTrackResumes*`.
