# An MP4 export on a full disk exited with 0

- **Found by:** An independent tester (a model).
- **Symptom:** If only the end of the file did not fit, it was unplayable, with exit code 0. An earlier failure was
  blamed on missing encoders.
- **Cause:** ffmpeg 5.1 ignores an error in the trailer without `-xerror`, and nothing checked or synchronized the file.
- **Fix:** `-xerror`, a check that the top-level boxes fill the file and include the index, and `fsync` before the
  rename. The message refers to that of ffmpeg.
- **Test:** `test_a_video_whose_end_cannot_be_written_is_a_failure_and_leaves_no_file` in Sdk.exports.
