# Bug: sink ignores stalled source

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The camera behind `viewcastsink` stops delivering pictures for 12 s, without an end of stream.
- **How it showed.** The test expected an error within the 12 s stall; got no error, and the pipeline still runs.
- **Cause,** by reading. `frame_assembler.cpp` times only a picture that has already reached an encoder or another pad.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/sink_ignores_stalled_source.py`, an expected failure.
