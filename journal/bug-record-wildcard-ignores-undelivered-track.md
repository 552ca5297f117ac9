# A wildcard hid a track that delivered nothing

- **Found by:** An independent tester (a model).
- **Symptom:** `record --track '*/music'` exited with 0 without the music of a studio that was cut off or off the air.
- **Cause:** One match satisfied a pattern, and only messages made a track known.
- **Fix:** Every listed match is expected. Without a message, it is missing if it is audio or was unavailable for over
  `--max-gap-s`. A track that the gateway never lists cannot be known; name it to require it.
- **Test:** `TrackCompletenessTest.AWildcardLacksAListedTrackThatIsUnavailable`.

**Expected failure for the open part:** `wildcard_recording_misses_unlisted_track` in `tests/known_issues`.
