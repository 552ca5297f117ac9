# doctor failed beside a healthy gateway without IPv6

Found by an independent tester (a model). It reported "Address already in use".

**Cause.** It probed `[::]`, which needs `::1`.

**Fix.** It probes a wildcard address at 127.0.0.1 first.

**Test.** `tests/known_issues/cases/doctor_fails_with_ipv6_disabled.py`, which must pass.
