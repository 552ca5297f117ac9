# Bug: renewed gateway refuses guests

- **Found by** an independent tester (a model). It came with the [fix](bug-revoked-gateway-confirms-air-off.md) of a
  revoked gateway's `air off`; the build before that passes.
- **Promise.** Outside viewers are refused as `off_air` only after an `air off` (privacy.md).
- **Trigger.** A space's only gateway reads a list that revokes it, and restarts with a new credential.
- **How it showed.** A guest stays refused as `off_air`. Expected are frames.
- **Cause.** `StartBarrier::advance` in `start_barrier.cpp` isolates a revoked gateway, and `air_file.cpp` stores that as
  "unverified". The new credential inherits it, and only another gateway or `air on` ends it.
- **Fix.** A gateway that knows no other gateway does not store an isolation whose only reason is its own list. That list
  isolates the same credential again, and a new one would wait for an answer that nobody can give. A gateway with a
  sibling or another site still waits for one of them, because it may have missed an `off` while it was revoked.
- **Tests.** `renewed_gateway_refuses_guests` and `AirFileTest.AGatewaysOwnRevocationOutlasts*`.
