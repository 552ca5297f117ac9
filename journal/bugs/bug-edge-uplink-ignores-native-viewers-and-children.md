# Bug: an edge's uplink budget ignores native viewers and child edges

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** 12 native viewers on 50 Mbps got 58 to 82% of layer 0 while upper layers were sent. Browsers beside three child
  edges got 77%.
- **Cause.** Browsers had 90% of the uplink, children 100%, and native viewers no limit.
- **Fix.** The `Edge` sets one budget for both kinds of viewers from what its children take, and sends are paced near the limit
  ([design](../edge-admission.md)). A refused native viewer's streams now stand refused for `bandwidth`, not as `unreachable`.
- **Tests.** `EdgeUplink.*`, and `load/edge_limits_browsers_by_its_uplink`.
