# A takeover gives a running track's share to a refused one

- **Found by:** An independent tester (a model).
- **Symptom:** A site's downlink admits one of two tracks. After a crash or a graceful stop of its active gateway, the
  refused track is delivered, and the running one stays refused with `bandwidth`, in 3 of 3 runs. Outside subscribers
  that fill the uplink's share displaced each other in the same way, in one run.
- **Cause:** `DataDownlink::admit_tracks` and `DataAllocator::allocate_viewer_copies` prefer what the same gateway
  has admitted before. A standby does not learn the active gateway's admissions, so it admits tracks by name and
  subscribers in the order of their sessions.
- **Fix:** A successor first admits the tracks whose packets its sibling passed to it in the last 3 s. A subscriber tells
  all gateways which tracks the active one refuses it, and a standby admits those subscriptions last.
- **Cost:** The appended field `DataRequest::refused_track_indices`. Outside subscribers of 0.3.0 can still be swapped
  by a gateway that started after they subscribed.
- **Without a sibling:** See [the restart of a site's only gateway](bug-lone-restart-swaps-admitted-tracks.md).
- **Elsewhere:** The division of the uplink's share among sites survived simulated takeovers without a fix:
  `TrackAdmissionTest.ATakeoverKeepsTheSiteThatFillsTheUplinkShare`.
- **Tests:** `TrackAdmissionTest.ATakeoverKeepsTheTrackThatTheDownlinkAdmitted`, `OutsideSubscriberTakeoverTest` and
  `takeover_swaps_admitted_tracks`.
