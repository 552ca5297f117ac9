# Bug: `viewcastsink` takes the arrival times of a source behind a mixer as exact

- **Found by** an independent check of [live input](../check-pipes.md) (a model).
- **How it showed.** A source with `do-timestamp=true` was accepted without `max-capture-delay-ms` if a mixer followed
  it. Its pictures were older than stated, so one from off the air could leave after `air on`.
- **Cause.** The search for the source ended at an element with several inputs.
- **Fix.** It follows every input. A source that stamps on arrival without that property, and a declared delay that is
  too low, still cannot be detected.
- **Test.** `test_a_source_behind_a_mixer_that_stamps_on_arrival_needs_a_declared_delay`.
