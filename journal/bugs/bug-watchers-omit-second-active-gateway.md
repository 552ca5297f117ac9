# Bug: watchers omit second active gateway

- **Found by** an independent tester (a model). The case passed in 4 of 4 runs of release 0.3.0, probably
  because a guest could cause a takeover there.
- **Promise.** `watchers` has everyone who receives the site, except the viewers of `unreported_sites` (status-format.md).
- **Trigger.** Another site's two gateways lose each other. A guest subscribes to a track at the one that the source's
  site does not follow.
- **How it showed.** The guest received about 790 messages, and the source's status had both lists empty.
- **Cause.** `StatusExchange::find_next_hops` in `status_exchange.cpp` asks one gateway of each site, although tracks
  reach both. `list_unreported_sites` in `watchers.cpp` takes that report as complete.
- **Fix.** A site whose reporting gateway has lost a sibling is in `unreported_sites`, the own site included.
- **Cost.** That also holds while the sibling is merely stopped, because the report cannot tell the two apart.
- **Test.** `tests/known_issues/cases/watchers_omit_second_active_gateway.py`.
