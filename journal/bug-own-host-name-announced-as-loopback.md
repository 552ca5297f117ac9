# Bug: own host name announced as loopback

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** site.public_addresses is the machine's own name, which Debian's /etc/hosts maps to 127.0.1.1. Sites b and
  c join through a.
- **How it showed.** The test expected about 90 frames of b/0 at c without site a, or a finding of doctor about
  c.example.org; got 0 frames; doctor names it: False.
- **Cause,** by reading. `gateway_addresses.cpp` announce the local resolution, and filter only the wildcard address.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/own_host_name_announced_as_loopback.py`, an expected failure.
