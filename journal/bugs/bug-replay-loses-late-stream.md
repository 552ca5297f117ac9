# Bug: replay loses a stream that starts late

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Trigger.** A camera starts over 2 s into a take, and its only key frame is its first. There is no fault.
- **How it showed.** In about two runs of three, a viewer that had been waiting since before the replay got no frame of
  that stream, also at the replay's own site. It counted 1 overtaken frame, and the rest as undecodable. `replay` exited
  with 0.
- **Likely cause.** An instant does not wait for a refused stream, so that stream's first frame races with the other
  frames of its tick. A live camera then gets a key-frame request. `RewindPolicy` answers one only in the first 2 s of
  the take, and not of the stream.
- **Fix.** `StreamOpening` retains the first 0.6 s of a stream that starts or resumes after a gap. On a key-frame request
  they are published again, while the other streams and the tracks wait.
- **Rejected.** Restarting only that stream would leave it behind the others. Rewinding all streams would break the
  others' chains.
- **Test.** `StreamOpeningTest`, and the case `replay_loses_late_stream`.
- **Cost.** The others pause for up to 0.6 s, at most three times. A viewer that had those frames sees them twice.
