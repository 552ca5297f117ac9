# Other sites follow an active gateway that no longer receives their packets

- **Found by:** An independent tester (a model), with random lasting cuts.
- **Symptom:** Two sites exchange no frames for 10 s, and no messages for 8.6 s, although a second active gateway works.
- **Trigger:** A site's gateways have lost each other. The one with the higher term then loses only the incoming packets
  from the other site.
- **Cause, by reading:** `NeighborTable::watch_rivals` leaves the followed gateway only if it is silent or reaches fewer
  clients. It ignores that gateway's `is_receiving = false`, so the link stays closed until the session ends.
- **Fix:** If the followed gateway reports `is_receiving = false` while a rival acknowledges packets, the site sends
  that rival `lost_rival_term`, and the rival renews its claim. The gap fell to 0.61 to 0.65 s (3 runs). A site reports
  each failure once, so that two sites with opposite faults do not raise the terms forever.
- **Test:** `PartialCutTest.OtherSiteLeavesARivalThatDoesNotReceiveItsPackets`,
  `PartialCutTest.TermSettlesIfEachRivalDoesNotReceiveADifferentSite`, `site_follows_rival_that_cannot_receive`.
