# Any viewer could declare itself inside

Found by a reviewer (a model) by reading.

**Cause.** `kViewerOrigin` was accepted from every viewer.

**Fix.** The message carries a random token of the gateway's process, which only its web bridge has.

**Tests.** `AccessControlTest.AViewerCannotStateItsOwnOrigin`.
