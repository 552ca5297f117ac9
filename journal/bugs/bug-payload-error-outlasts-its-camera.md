# Bug: payload error outlasts its camera

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A studio's only camera publishes payloads that the viewer page cannot decode, and is then stopped.
- **How it showed.** The test expected no payload error; got 'a has its cameras off. Camera a/0 cannot be shown: the
  payload does not start with "VCDC"'.
- **Cause,** by reading. Only the next instant replaces `decodeErrors` in `viewer.ts`.
- **Fix.** The page shows the error only while the stream is ranked and not refused.
- **Test.** `web/tests/scripted_viewer_test.ts`.
