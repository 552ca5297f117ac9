# A take lacked a timed cue that was sent over 2 s before it

- **Found by:** The developer (a model) who fixed [the opening of the music](bug-take-lacks-opening-of-music.md).
- **Symptom:** A show controller sent its cues ahead, and then the take started. The cues left during the take, which had none of
  them and was `complete`.
- **Cause:** A part fetches only the last 2 s of a track. A cue may be a day ahead, and no log keeps it for that long.
- **Fix:** The recorder already subscribes to `cues` between takes, for its commands. It now keeps its site's cues until they are due.
  A part stores each one as a bundle of its own, 2 s before its time, with its private mark. So a take neither begins a day
  early, nor holds the cues that were due before it or long after it. Commands are omitted, since a later `cancel` may have ended them.
- **A second tester** (a model) found that a studio that rejoined a take stored a cue of its first part again. A part now takes over
  only the cues from before the take: `Regression.recording.rejoined_part_repeats_cue`.
- **Open:** A recorder that starts after the cue was sent cannot learn of it: `KnownIssue.new_recorder_lacks_earlier_cue`.
- **Test:** `Regression.recording.take_lacks_cue_sent_long_before` and `PendingCuesTest`.
- **Cost:** A recorder keeps up to 10,000 cues in memory. The cues of one such bundle share a sequence number in the file.
