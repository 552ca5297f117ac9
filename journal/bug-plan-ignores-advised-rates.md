# Bug: plan ignores advised rates

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Cameras of 26 Mbps follow their advice behind an uplink of 10 Mbps.
- **How it showed.** The test expected a gain of over 0.05; got 0.0.
- **Cause,** by reading. `status_reader.cpp` records the reduced rates as the demand. `refusal_diagnosis.cpp` diagnoses
  only refusals.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/plan_ignores_advised_rates.py`, an expected failure.
