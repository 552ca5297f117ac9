# A restart after 10 minutes off the air dropped a `withheld` gap

- **Found by:** an independent tester (a model).
- **Symptom:** A remote subscriber never learned of a message that was published off the air.
- **Cause:** The restore counted the retention from the epoch's last activity, and the running table from the last time off the air.
- **Fix:** Each record includes that time, and the file is rewritten every 10 s while the site is off the air.
- **Test:** `TheRetentionOfAStoredEpochStartsAtTheLastTimeOffTheAir`.
