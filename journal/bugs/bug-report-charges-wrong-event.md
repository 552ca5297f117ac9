# Bug: report charges wrong event

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** In a simulated run, a camera pauses for 10 s just as an earlier fault ends.
- **How it showed.** The test expected a drop in quality; got [' 2 11 s: Camera nyc/1 is paused, for 10 s 0.0 0.45 0.65
  no drop '].
- **Cause.** `event_costs.cpp` finds only falls below the previous second, and merges only incidents that
  both have one.
- **Fix.** A fault without a drop of its own shares the row of an earlier one, if it outlasts it and the quality does
  not return when the earlier one ends.
- **Test.** `tests/known_issues/cases/report_charges_wrong_event.py`, and
  `EventCosts.AFaultThatStartsAsAnotherEndsSharesItsCostIfTheQualityStaysLow`.
