# A damaged MP3 file, or a WAV file of over 4 GiB, was cut short without a message

- **Found by:** An independent tester (a model).
- **Symptom:** An MP3 file of 20 s with a zeroed sector loaded as 6 s. A WAV file of 100 minutes loaded as 93.
- **Cause:** libmpg123 ends a stream after 1,024 bytes without a frame, also in the scan that gave the expected length.
  libsndfile believes a WAV header, whose size has 32 bits.
- **Fix:** The expected length comes from a scan without that limit, so the existing check refuses the file and names the time.
  Playing across the damage would shift the rest against the beat. A WAV or AIFF file beyond its header's range is refused.
- **A failed attempt:** The library's own scan without the limit took a picture in a tag for 7 s of frames, as a second tester (a
  model) found. Only runs of adjacent frames count now.
- **Cost:** One more scan of an MP3 file's headers.
- **Tests:** `damaged_mp3_is_silently_shortened` and `wav_piece_over_4_gib_is_cut`.
