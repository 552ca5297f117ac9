# A busy browser in the studio counts as outside

Found by an independent tester (a model). Off the air, a page that spent 50 ms in each animation frame was blank for
seconds at a time.

**Cause.** Round trips were measured only through the page's script.

**Fix.** When the evidence is 5 s old, the bridge renews it with WebSocket pings, which the browser answers itself. A
proxy may answer pings too, so the script must have answered three times within 10 ms on that connection.

**Limit.** A network whose round trips all exceed 10 ms for seconds looks like a tunnel, and needs
`site.local_networks`.

**Test.** `BrowserPing.RenewsLanEvidenceOnlyIfThePagesScriptHasBeenNear`.
