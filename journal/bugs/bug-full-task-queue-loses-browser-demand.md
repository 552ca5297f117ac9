# A stalled gateway lost its browsers' demand

- **Found by:** A code review.
- **Symptom:** After a stall with 65,536 waiting tasks, a browser's streams stayed missing, or were fetched for nobody. A page's track stayed open.
- **Cause:** Each report is a change of demand, and was a task of its own. `post_task` dropped it, and the caller ignored that.
- **Fix:** Gateways merge waiting reports in the `ReportQueue` that edges use. Its one task, and the closing of a page's session
  that has sent a request, ignore the limit.
- **Tests:** `GatewayBrowsers.AViewReachesAGatewayWhoseTaskQueueWasFull`. No test covers the page's session.
