# A restore does not recover the edges' credentials

- **Found by** an independent tester (a model).
- **Symptom:** after the restore of a backup that preceded an edge, `bundle` issued a second credential, and overwrote the only local copy of the first.
- **Cause:** the search for signed records omitted `bundles/edges`.
- **Fix:** it searches that directory too.
- **Test:** `EdgeBundlesTest.RecoversTheEdgesCredentialsAfterARestore`.
