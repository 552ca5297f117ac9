# Two replaced gateways reopened each other after a confirmed `air off`

- **Found by:** An independent tester (a model).
- **Symptom:** Both gateways of a site were replaced while their old processes ran. When the old pair renewed its
  session, an outside viewer got 4 to 22 frames of the off-air studio.
- **Cause:** Any new session's answer reopened a replaced gateway, even that of a gateway with equally stale state.
- **Fix:** A replaced gateway reports the waits of a starting one, and the answer of a gateway that awaits its peers
  reopens nobody. No message format changes.
- **Cost:** If every gateway of a space has been replaced and all successors stop, they serve only their own
  studios until one is restarted.
- **Test:** `StartBarrierTest.ReplacedGatewaysDoNotReopenEachOther`.
