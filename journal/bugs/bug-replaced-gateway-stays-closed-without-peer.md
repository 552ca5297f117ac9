# A gateway stayed closed after its duplicate had stopped

- **Found by:** An independent tester (a model).
- **Symptom:** A duplicate of a site's only gateway ran for 6 s and stopped, as did the only other site. The studio's
  displays got no local frame afterwards. Release 0.3.0 kept serving them.
- **Cause:** A replaced gateway served nobody until a gateway that was not itself replaced had answered it.
- **Fix:** While a successor runs, each dial brings a new notice. After 10 s without one, the gateway is like any other
  that is cut off, and serves the viewers inside its studio. Outside viewers wait for a peer's answer or `air on`, and other
  sites for a peer's answer.
- **Cost:** A viewer inside the studio that was revoked meanwhile is served, as by any gateway that is cut off.
- **Test:** `StartBarrierTest.AReplacedGatewayThatHearsNobodyServesOnlyItsStudio`. It replaces a case with real
  processes, which passed too.
