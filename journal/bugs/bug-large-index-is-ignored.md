# An index of over 64 MiB counted as damage

- **Found by:** An independent tester (a model).
- **Symptom:** For 2.25 hours of 80 cameras, `export --start-s` read the whole file twice, and the take page refused it
  as damaged.
- **Cause:** Both applied the limit of one record to the whole summary section.
- **Fix:** `export` reads the section record by record, at any size. The MCAP library of the page parses all of it into
  memory, so the page has a stated limit of 512 MiB with its own message.
- **Test:** `RecordingReadErrorTest.AnIndexThatExceeds*`, and Browser.take_file.
