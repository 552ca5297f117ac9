# Other sites follow an active gateway that no longer receives their packets

- **Found by:** An independent tester (a model), with random lasting cuts.
- **Symptom:** Two sites exchange no frames for 10 s, and no messages for 8.6 s, although a second active gateway works.
- **Trigger:** A site's gateways have lost each other. The one with the higher term then loses only the incoming packets
  from the other site.
- **Cause, by reading:** `NeighborTable::watch_rivals` leaves the followed gateway only if it is silent or reaches fewer
  clients. It ignores that gateway's `is_receiving = false`, so the link stays closed until the session ends.
- **Open.** No fix was tried.
- **Test:** `site_follows_rival_that_cannot_receive`.
