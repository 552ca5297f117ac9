# A loss after 100 withheld gaps left a take complete

- **Found by:** An independent tester (a model).
- **Symptom:** Found by reading, and shown by a unit test only. A source had 100 withheld gaps, a loss, and another
  withheld gap. The part's status and `merge` reported no problem.
- **Cause:** A part lists a source's first 100 gaps and its newest one, and the verdict uses only the listed gaps.
- **Fix:** The first gap that is not withheld always stays listed. A part that was stored earlier cannot be corrected.
- **Test:** `TakeReportTest.ALossAmongManyWithheldGapsIsListed`.
