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
- **Fix:** The trailer also has a hash of the gateway file's path, which counts if the site has no file yet. So does a file
  of 0.3.0, which has no trailer, in the directory that systemd gave to the service.
- **Cost:** A spare machine that was off the air takes its new site off the air, and logs why.
- **Open:** Outside the service, a file of 0.3.0 equals that of another site which shares the directory. Returning to an
  earlier name at a new address also ends the `off`.
- **Tests:** `AirFileTest.ASiteThatIsRenamedWithANewAddressKeepsItsOff`, `AServiceThatIsRenamedWithItsUpgrade*` and
  `ExpectedFailureARenameWithTheUpgradeEndsAnOffOutsideTheService`.
