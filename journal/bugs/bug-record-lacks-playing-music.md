# `record` lacked the first 0.5 s of music that was playing

- **Found by:** The developer (a model) who fixed [the same for takes](bug-take-lacks-opening-of-music.md).
- **Symptom:** The sound of a recording began one lead after its picture, and `record` exited with 0.
- **Cause:** Only a take's recorder named tracks to fetch from before the start. It knows their formats from its earlier listing.
- **Fix:** `record` fetches the tracks named `music` that its patterns match from 2 s earlier, and keeps what plays after the start. A
  player publishes under no other name.
- **Test:** `Regression.recording.record_lacks_playing_music`.
- **Cost:** Such a file begins up to one lead before the command.
