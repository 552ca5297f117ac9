# `air on` failed beside a gateway of 0.2.0

Found by an independent tester (a model): the first `on` got a false 409.

**Cause.** The second upgraded gateway applied the volatile `on` before the ledger, and copied the old `off` over it.

**Fix.** It applies both messages together. Sending the ledger first did nothing, since a packet is ordered by topic.

**Tests.** `MixedSiteTest.*`.
