# A take that was stopped off the air resumed at `air on`

- **Found by:** An independent tester (a model).
- **Symptom:** A rehearsal ended with `air off` and `take stop` at every studio, or at the only one. At the next `air
  on`, the recorders resumed that take until someone noticed, and the next take's `stop` failed for its gap. A private
  take ended there too.
- **Cause:** A recorder rejoined the last public take whether or not anyone still recorded it, and kept repeating it in
  its status.
- **Fix:** It rejoins only after a recent status of another site that names a take, and does not repeat a take that it
  overrides. That costs up to 1 s more at a rejoin. If every site has stopped off the air, `merge` compares each stop
  with the take's last item.
- **Test:** `TakeStateTest.ATakeThatEveryRecorderHasEndedOffTheAirDoesNotResume`,
  `TakeReportTest.IfEverySiteStopsOffTheAirTheLastItemEndsTheTake`, `Sdk.take_state`.
