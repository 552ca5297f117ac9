# A restarted gateway listed two publishers of a track in the wrong order

- **Found by:** `search-faults --tracks`, with the seed 54003943.
- **Symptom:** After a partition, a reliable subscriber got a publisher's messages before those of its predecessor.
- **Cause:** A sibling states no end for an epoch that was active in the last second. A gateway that had just started dated such
  an epoch with the arrival of that entry, which was after the last packet of its successor.
- **Fix:** The entries are in the order of the catalog, and one without an end is dated before the start of its successor.
  Ordering only the entries of one message among each other did not help, since the successor was already known.
- **Test:** `AnEpochThatASiblingHasJustEndedPrecedesItsKnownSuccessor`.
