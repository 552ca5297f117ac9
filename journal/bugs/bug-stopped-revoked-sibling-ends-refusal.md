# Bug: a revoked sibling that was stopped ends a gateway's refusal

- **Found by** an independent tester (a model). The [fix for revoked siblings](bug-revoked-siblings-end-their-refusals.md)
  does not cover it.
- **Promise.** A revoked gateway confirms no `off` and refuses outside viewers, once a peer has refused it (privacy.md).
- **Trigger.** Both gateways of a site are revoked while one is stopped. Another site refuses the running one, and then
  crashes. The stopped one starts.
- **How it showed.** A guest got 75 frames in 5 s, and `air off` at the refused gateway exited with 0.
- **Cause.** The starting gateway has met no refusal, and stops awaiting its peers after 1.8 s.
  `StartBarrier::has_answer_after` takes that for an informed answer, although this sibling has heard no other site.
- **Fix.** A gateway that knows another site needs an answer from one. The sibling that has met no refusal still serves.
- **Cost.** A false refusal lasts until another site answers.
- **Test.** `stopped_revoked_sibling_ends_refusal`.
