# Idle reports displace the messages of other tracks

- **Found by:** An independent tester (a model).
- **Symptom:** A site has a music track and 12 to 15 cue tracks that declare one message a second. Subscribers fill the
  uplink's share for tracks. On lossless links, outside subscribers lost up to 19% of the music, and another site lost a
  few messages and up to 6 of 48 cues. The music stayed `available`. Release 0.3.0 loses none.
- **Cause:** `DataSender::schedule_copy` charges idle reports to the share's bucket, but `DataAllocator` reserves only
  the declared rates. Two reports a second are about 2.2 kbit/s per copy, and such a track reserves 1.3 kbit/s. The
  full bucket drops copies of any track.
- **Fix:** Gateways reserve `get_allocated_rate`, which includes the reports. The sample of a late track needs no
  reservation, because it replaces that packet's copies.
- **Cost:** About 2.4 kbit/s per track and copy, so a share that was within that margin of full holds one track less.
  A relay on 0.3.0 still forwards reports without reserving them.
- **Tests:** `idle_reports_displace_track_messages` and `TrackAdmissionTest.IdleReports*`.
