# A guest's link without limits counts as inside

Found by an independent tester (a model). A nearby visitor watched a studio that was off the air.

**Cause.** A guest was recognized only by the limits of its credential.

**Fix.** The web bridge tells the gateway that a browser came with a guest's link.

**Second cause.** The link held the member's own key, which a visitor could load into a native client.

**Second fix.** For a credential without limits, `credential link` has the authority sign another key, with the same name
and serial and an expiry in the year 3000. Gateways since 0.3.0 take that for a guest's, and one revocation ends both.
Refusing such links was rejected, because they worked in 0.3.0. The cost: the command needs the file in `space/`.

**Not possible.** A link that 0.3.0 printed has the bytes of a studio viewer's credential. It must be revoked.

**Tests.** `AccessControlTest.ABridgedViewerIsWhereItsBrowserIs`, and
`test_the_credential_in_any_link_is_a_guests_and_ends_with_its_member`.
