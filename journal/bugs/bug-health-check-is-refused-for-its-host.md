# A load balancer's health check got 403

- **Found by:** An independent tester (a model).
- **Symptom:** `/healthz` with the edge's private address as `Host`, or with none, was refused.
- **Cause:** The check against DNS rebinding covered every path.
- **Fix:** `/healthz` takes any `Host`. The checks of the token and of `Origin` stay.
- **Cost:** A page that rebinds its name to a gateway without a token can read the one word `active` or `standby`.
- **Tests:** `Regression.access.load_balancer_health_check_is_refused`, an expected failure until this fix, and
  `HttpServerTest.TheHealthPathTakesAnyHostButNoForeignOrigin`. The edge's reload test now probes `allowed_hosts` with `/`.
