# A restarted publisher overtakes its predecessor if the standby admits it first

- **Found by:** An independent tester (a model).
- **Promise:** A restarted publisher's messages wait behind the last message of its predecessor (docs/tracks.md).
- **Symptom:** Without a fault, and with a new publisher about every second, 3 of 3 runs of 45 s swapped two epochs once, at
  a subscriber that still lacked the first. It happened every time if the second publisher reached only the standby.
- **Cause:** The active gateway learned of the new epoch from its sibling while it still admitted the exited publisher.
  It listed the new epoch as ended, and so before the running one. A subscriber keeps the first order that it sees.
- **Fix:** An epoch that appears after the running one began is not listed for up to 3 s. If both end meanwhile, it follows.
- **Test:** `DataEpochTableTest.*`.
