# Scope `site` refuses a timely second rank (open)

- **Found by:** An independent tester (a model), with random phases at three sites. 0.3.0 and 7cbda5d0 fail too.
- **Symptom:** Rank 1 arrives after 220 ms. Rank 2 captures 31 ms later and arrives after 270 of 300 ms. It gets 0 or 1
  of 150 frames and is refused with `late_frames`, while the local rank 3 gets all. It gets 148 to 150 if rank 1 captures
  7 ms earlier or 8 ms later, or if it is the top rank.
- **Cause:** Rank 2 shares an instant with the preceding frame of rank 1, which expires first. An instant with the
  following frame would meet the deadline. Why `move_boundary_to_distant_site` does not choose it was not determined.
- **Fix:** None was tried.
- **Test:** `site_scope_refuses_timely_second_rank`.
