# Bug: revoked siblings end their refusals

- **Found by** an independent tester (a model).
- **Promise.** A revoked gateway confirms no `off` and refuses outside viewers once a peer has refused it, also after a
  restart (privacy.md).
- **Trigger.** Both gateways of a site are revoked through another site, which refuses them. Then one of them restarts.
- **How it showed.** With the other site down, a guest gets every frame, and `air off` exits with 0. With that site
  running, 10 of 10 restarts gave the guest 1 to 22 frames, and `air off` exited with 0 after 7 of 10.
- **Cause.** `StartBarrier::has_answer_after` accepts the answer in any new session of a gateway that does not await its
  peers. Only a replaced gateway reports that wait, and a refused one does not. So each sibling vouches for the other.
- **Fix.** A refused or revoked gateway reports the waits of a starting one, as a replaced one does.
- **Cost.** A gateway that starts beside it waits for another answer, or for its timeouts.
- **Test.** `revoked_siblings_end_their_refusals`.
