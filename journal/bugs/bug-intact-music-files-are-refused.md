# Intact music files are refused, or start too early

- **Found by:** An independent tester (a model), who compared 100 files before and after the change to FFmpeg's decoders.
- **Symptom:** `music load` refused an AIFF file that was written to a pipe, an Opus file of 3 s that starts 4 h into a
  broadcast, and Ogg files whose timestamps jump by 0.3 s. A Vorbis file that was cut to 3 s without encoding lasted
  3.6 s. The earlier decoders loaded each with 3 s.
- **Cause:** From reading: `check_timestamp` takes any jump for damage, the stated duration includes the start time, and
  samples before the time 0 are kept. FFmpeg's demuxer refuses the AIFF file.
- **Fix:** A jump is damage only after FFmpeg has logged an error. The start time is subtracted, and Vorbis samples before
  the time 0 are discarded. The AIFF file has [its own fix](bug-piped-aiff-file-is-refused.md).
- **Test:** `intact_music_files_are_refused`.
