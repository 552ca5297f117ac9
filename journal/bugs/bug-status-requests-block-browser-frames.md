# A gateway's status requests blocked its browsers' frames

- **Found by:** A code review.
- **Symptom:** Each request for `/healthz`, `/metrics` or a dashboard's document held back the frames that were ready, for up to 1 s.
- **Cause:** The thread that sends the frames waited for the gateway's thread, and then formatted the document.
- **Fix:** A `StatusThread` does both, and waiting requests for one path share a response. The paths under `/api/air` still wait on
  the frames' thread. They are rare, and their order against other commands and against a closed connection matters.
- **Tests:** `GatewayWebService.AStatusRequestThatWaitsForTheGatewayLeavesTheListenersThreadFree`.
