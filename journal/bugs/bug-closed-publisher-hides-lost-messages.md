# A publisher that reached no gateway lost its messages, and every call succeeded

- **Found by:** A developer, as the remainder of [the wait at closing](bug-closed-publisher-loses-first-message.md).
- **Symptom:** A script published a cue to a gateway that did not answer, closed its client and exited with 0. So did `audio send` with a live
  input. A Python script that never closed its client did not wait for a gateway at all.
- **Cause:** `viewcast_track_client_destroy` returns nothing, and Python does not call it at exit.
- **Fix:** `viewcast_track_client_flush` waits up to 3 s, and fails if no gateway has acknowledged a packet that names the last sequence number.
  Python's `close`, C#'s `Dispose` and `audio send` call it. Python also calls it for a client that is collected or still open at exit.
  `osc`, `replay` and `take` already failed in that case.
- **Not an error:** A late message that no subscriber has requested, since the gateway knows its number and reliable subscribers get a gap.
  Nor is a refusal that publishing has already returned: an existing test showed that a program which handles `LimitError` would fail at `close`.
- **Rejected:** A result for the destroy function, because programs pass it as a deleter of type `void (*)(...)`.
- **Cost:** Without a gateway, closing takes 3 s from the call instead of from the last message. `close` and `Dispose` can now raise.
- **Tests:** `test_closing_a_publisher_without_a_gateway_ends`, `test_a_script_that_never_closes_its_publisher_*` and `test_live_audio_that_reaches_no_gateway_fails`.
- **Open:** A C or C++ program that does not call the function learns nothing, and Python keeps the exit code 0 after an error at exit. A publisher
  that crashes before it reaches a gateway leaves no trace: `ExpectedFailureAPublisherThatCrashesWithoutAGatewayYieldsNoGap`.

Another independent tester (a model) found that Python's `close` neither waited nor raised in an `atexit` handler that was registered before the client. It called a
`weakref.finalize` object, which does nothing once Python has run those at exit. `close` now flushes directly. Test: `test_closing_in_an_exit_handler_that_precedes_the_client_reports_the_loss`.
