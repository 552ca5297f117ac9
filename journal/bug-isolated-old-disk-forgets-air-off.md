# An isolated gateway trusts a restored disk

Open, and known since the design. A gateway that starts from a backup, and reaches no informed peer in time, misses a
later `air off` or revocation.

**Cause.** Its disk and its input are then the same as if no command had been given. The only safe rule would keep every
isolated gateway closed after each restart, which `site.starts_off_air` offers for the air state. An empty disk can be
recognized, and [is handled](bug-damaged-air-file-overwritten-as-on-air.md).

**Test.** `tests/known_issues/cases/isolated_old_disk_forgets_air_off.py`, an expected failure.
