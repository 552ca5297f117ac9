# The take page called a take with a damaged chunk complete

- **Found by:** An independent tester (a model).
- **Symptom:** The damage showed only when playback reached it. Also, "Loop from here" at the end made an empty loop,
  and Space played instead of pressing the focused button.
- **Cause:** The verdict came from the stored report.
- **Fix:** The paused page reads the file second by second, states its progress, and calls the take complete only at the
  end. A loop starts at least 0.2 s before the end. A button that was reached by keyboard gets Space.
- **Test:** Browser.page_logic and Browser.take_file, whose damaged file no longer expects "complete".
- **Cost:** A paused page reads the whole file once, at up to 100 s of the take a second.
