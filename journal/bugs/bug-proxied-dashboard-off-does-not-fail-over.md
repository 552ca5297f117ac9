# Behind a proxy, the dashboard's `off` did not go to the sibling

- **Found by** an independent tester (a model), with the manual's nginx recipe.
- **Symptom:** the page's gateway crashed, and `off` was clicked before the next poll. The studio stayed on the air, and the page said `NOT confirmed: <html>`.
- **Cause:** only a failed request counted as no answer, and a proxy's status 502 did not.
- **Fix:** both pages use one test for a proxy's failure.
- **Tests:** `proxied_dashboard_off_does_not_fail_over`, and a row of `Browser.dashboard`.
