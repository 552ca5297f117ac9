# An old `.epochs` file made a reliable subscriber get messages twice

- **Found by:** an independent tester (a model).
- **Symptom:** A standby that had missed 75 publishers started with its own file. Subscribers got the first cues again, or false gaps.
- **Cause:** A subscription forgot all but 68 epochs, and assumed that no catalog lists an older one.
- **Fix:** It keeps the positions of the last 16,384 removed epochs, and continues from there.
- **Test:** `AnOldEpochThatIsListedAgainRepeatsNoMessage`.
