# Bug: a revoked viewer gets data after a cut or a restart

- **Found by** two independent testers (models).
- **How it showed.** A restarted edge gave a revoked viewer 8 frames while a list of 162 kB was on its way. After a cut, a gateway
  or an edge gave it up to 11 frames. A starting gateway also ended its wait at 1.8 s in the middle of a list's transfer.
- **Cause.** The list is a state that is not urgent, with a long retransmission timeout, and nothing made data wait for it.
- **Fix.** The `RevocationGate` ([design](../guarding-state.md)). The `StartBarrier` waits for a list that is on its way.
- **Test.** `RevocationGateTest`, `RevocationDuringCutTest`, `StartBarrierTest.OutlastsItsTimeoutWhileAPeerIsSendingANewerList`, and the
  fault search's `revocation.overtaken`.
