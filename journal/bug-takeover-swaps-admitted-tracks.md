# A takeover gives a running track's share to a refused one

- **Found by:** An independent tester (a model).
- **Symptom:** A site's downlink admits one of two tracks. After a crash or a graceful stop of its active gateway, the
  refused track is delivered, and the running one stays refused with `bandwidth`, in 3 of 3 runs. Outside subscribers
  that fill the uplink's share displaced each other in the same way, in one run.
- **Likely cause:** `DataDownlink::admit_tracks` and `DataAllocator::allocate_viewer_copies` prefer what the same gateway
  has admitted before. A standby does not learn the active gateway's admissions, so it admits tracks by name and
  subscribers in the order of their sessions.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `takeover_swaps_admitted_tracks`; none for outside subscribers.
