# A relayed catalog that preceded its route was dropped

- **Found by:** An independent tester (a model), by reading. Shown in a unit test, not with real processes.
- **Symptom:** A site lacked the descriptors of a source that is no neighbour, until that source's catalog changed.
- **Cause:** A relayed catalog counted only if its sender had a route from the source. Routes and catalogs are separate
  topics, a route can be withdrawn while a catalog is under way, and a relay never repeats an unchanged value.
- **Fix:** The receiver keeps such catalogs of each neighbour's last message, and applies them with the route. A catalog
  of that source that is accepted meanwhile discards them. No message changes.
- **Test:** `RelayedCatalogTest`.
