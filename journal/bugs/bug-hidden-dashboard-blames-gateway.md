# Bug: hidden dashboard blames gateway

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The dashboard of a healthy space is in a hidden tab. The case overrides document.hidden.
- **How it showed.** The test expected no blame on the gateway; got Waiting for the gateway. The figures are from
  16:58:03 · viewcast dashboard.
- **Cause,** by reading. `dashboard.ts` stops polling while the tab is hidden, but leaves its staleness timer running.
- **Fix.** A hidden tab says that it is paused.
- **Test.** `tests/known_issues/cases/hidden_dashboard_blames_gateway.py`.
