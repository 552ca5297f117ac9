# A running track is refused after a lone gateway's restart

- **Found by:** A developer (a model), by reading.
- **Symptom:** The uplink's share holds one of two tracks. The older publisher stalls, and the newer one is admitted. If
  the older one returns while the site's only gateway restarts, or within 2 s of that, it displaces the running track.
- **Cause:** The new gateway ordered both by their start, and the stalled publisher had seen no refusal to report.
- **Fix:** A publisher states the send time of the newest packet that an admitting gateway acknowledged. One whose time is
  over 1 s before another's is ordered after the running ones. The time of the last received packet would not do: a
  process that resumes reads old packets from its socket.
- **Cost:** One optional field in `DataPublication`. A publisher before 0.4.0 omits it, and is ordered as before.
- **Test:** `TrackAdmissionTest.APublisherThatReturnsDuringALoneGatewaysRestartDisplacesNoRunningTrack`.
