# Renaming a site ended its `air off`

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** A gateway that restarted under a new site name was on the air, although nobody had run `air on`.
- **Cause:** The state file, and the other sites' copies, are keyed by the site's name.
- **Fix:** The file's trailer has the gateway's address. A gateway repeats the `off` commands in another site's file with
  its own address, and then removes the address from it. Taking every file in the directory was rejected: sites may share one, and a
  spare machine would take its new site off the air.
- **Cost:** A spare machine with the same address at both sites does that. A camera's exception from a site's `off` is lost.
- **Tests:** `AirFileTest.ARenamedSiteKeepsItsOffCommandsUntilAnOn` and `AirFileTest.ASiteAtAnotherAddressIgnoresTheFile`.

## With a new address, or with the upgrade

- **Found by:** A developer (a model).
- **Fix:** The trailer also has a hash of the gateway file's path, which counts like the address. That covers a return to
  an earlier name. A file of 0.3.0 has no trailer. It counts if the site has no file yet, unless it belongs to a site in
  `[[peers]]` and the directory is not the service's own. Outside the service it is not rewritten, as its gateway may run.
- **Cost:** A spare machine that was off the air takes its new site off the air, and logs why. So does another site's
  file of 0.3.0 in a shared directory, at a new site's first start.
- **Limit:** With a new name, address and path at once, the file equals that of another site in a shared directory
  (`AirFileTest.ExpectedFailure*`).
- **Tests:** `AirFileTest.ASiteThatIsRenamedWithANewAddressKeepsItsOff`, `AServiceThatIsRenamedWithItsUpgrade*`,
  `ARenameWithTheUpgradeKeeps*`, `ANewSiteIgnores*` and `ASiteThatReturnsToAnEarlierName*`.

## Revocation lists

- **Found by:** A developer (a model), by reading. Stored lists are also named after the site, so a renamed gateway with
  an older bundle readmitted a revoked device until a peer answered.
- **Fix:** At its start, a gateway loads every list in its state directory that its authority signed.
- **Test:** `RevocationFileTest.TheListsOfAnEarlierSiteName*`.
