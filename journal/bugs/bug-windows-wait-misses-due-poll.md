# On Windows, a wait with a timeout of 0 misses a poll that is due

- **Found by:** An independent tester (a model), under Wine.
- **Symptom:** `viewcast_viewer_wait` with a timeout of 0 returned `VIEWCAST_NO_EVENT` for 72 of 200 due polls.
- **Cause:** `PollTimer` asked only the waitable timer, which is signaled at the system's next tick even if its time has
  passed. A program that sets the timer and asks when it is due missed 179 and 200 of 200.
- **Fix:** The wait compares the set time with the clock first. Track clients use the same timer. Tested only under Wine.
- **Test:** `test_a_wait_with_a_timeout_of_0_reports_every_due_poll` in `tests/cross/test_cross.py`.
