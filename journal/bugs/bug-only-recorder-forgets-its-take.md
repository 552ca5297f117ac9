# The only recorder of a space did not resume its take after a crash

- **Found in** the journal, as a decision: a recorder that resumed from its disk would record an empty studio after a power cut.
- **Cause:** a recorder learned of a running take only from other recorders.
- **Fix:** it stores the [take's state](../take-state.md), and resumes after a downtime of up to 10 minutes. It first waits up to 3 s for
  another recorder, which may know of a stop.
- **Tests:** `TakeStateFileTest`, and `test_the_only_recorder_resumes_its_take_after_a_crash` in tests/sdk/test_take_state.py.
