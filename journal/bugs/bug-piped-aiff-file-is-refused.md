# An AIFF file that was written to a pipe was refused

- **Found by:** An independent tester (a model). It is a regression of the change to FFmpeg's decoders.
- **Symptom:** `music load` refused the output of `ffmpeg -f aiff -`, which 0.5.0 had loaded.
- **Cause:** The sizes in its header are 0, and FFmpeg's demuxer has no option to ignore them. A placeholder of almost 2 GiB
  made the piece "longer than 3 hours".
- **Fix:** If the sound chunk has the size 0 or ends after the file, `PieceInput` gives the demuxer the sizes that follow from the
  file's length. Other files are read as before.
- **Test:** `Regression.recording.piped_aiff_file_is_refused`.
