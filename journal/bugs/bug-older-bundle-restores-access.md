# An older bundle restored a withdrawn ticket key or a gateway's earlier settings

An independent tester (a model) suspected both from reading. A gateway's older bundle restored `starts_off_air = false`. An
edge's bundle that was written afresh from an older space file restored a removed ticket key.

**Cause.** The gateway's installer did not check the age of gateway.toml, and the edge's installer knew only modification times.

**Fix.** One check of the age serves both roles. For a gateway it compares with a copy of the last bundle's file, so an edit
on the machine blocks no revocation. An edge's machine records the hash of each removed key, and refuses a bundle that has one.

**Not fixed.** A new bundle from an older space file with `public = true` or `starts_off_air = false` equals the bundle of
a deliberate change, so it is installed.

**Tests.** `test_an_older_bundle_restores_no_earlier_setting` and
`test_a_withdrawn_key_does_not_return_with_a_newly_written_bundle`.
