# Bug: sink ignores stalled source

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The camera behind `viewcastsink` stops delivering pictures for 12 s, without an end of stream.
- **How it showed.** The test expected an error within the 12 s stall; got no error, and the pipeline still runs.
- **Cause.** `frame_assembler.cpp` times only a picture that has already reached an encoder or another pad.
- **Fix.** After the first picture, the time without one counts as a stall of `sink_0`, until the end of the stream.
- **Test.** `tests/known_issues/cases/sink_ignores_stalled_source.py`.
