# A dashboard that was opened as `localhost` did not fail over

- **Found by** an independent tester (a model).
- **Symptom:** With its own gateway down, it said that no gateway answers, although the sibling ran.
- **Cause:** The sibling accepted only the origins of `http.site_urls`, which had `127.0.0.1`.
- **Fix:** An accepted origin with a loopback name stands for all three loopback names, with the same scheme and port.
- **Cost:** None.
- **Test:** `AccessPolicy.ALoopbackOriginHasEveryLoopbackNameButNoOtherPortOrScheme`.
