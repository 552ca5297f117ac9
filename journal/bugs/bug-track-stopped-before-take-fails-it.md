# A track that stops just before a take makes it incomplete

- **Found by:** An independent tester (a model).
- **Symptom:** A bridge was stopped up to 1.5 s before `take start`. `stop` and `merge` exited with 1, since "the
  publisher did not confirm the end". After 5 s they exited with 0.
- **Cause:** A gateway lists a track for 2 s after its publisher's last packet, and a native publisher does not announce
  its exit. The recorder cannot tell that from a publisher that is cut off.
- **Fix:** A publisher that exits reports that to its gateways for `air off`. They now list its track as closed, as that of a page.
- **Open:** A publisher that crashes in those 2 s equals one that is cut off.
- **Test:** `track_stopped_before_take_fails_it`.
