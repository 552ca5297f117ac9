# Bug: renewed gateway refuses guests

- **Found by** an independent tester (a model). It came with the [fix](bug-revoked-gateway-confirms-air-off.md) of a
  revoked gateway's `air off`; the build before that passes.
- **Promise.** Outside viewers are refused as `off_air` only after an `air off` (privacy.md).
- **Trigger.** A space's only gateway reads a list that revokes it, and restarts with a new credential.
- **How it showed.** A guest stays refused as `off_air`. Expected are frames.
- **Cause.** `StartBarrier::advance` in `start_barrier.cpp` isolates a revoked gateway, and `air_file.cpp` stores that as
  "unverified". The new credential inherits it, and only another gateway or `air on` ends it.
- **Status.** Open. `tests/known_issues/cases/renewed_gateway_refuses_guests.py` shows it.
