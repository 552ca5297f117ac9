# Renaming a site ended its `air off`

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** A gateway that restarted under a new site name was on the air, although nobody had run `air on`.
- **Cause:** The state file, and the other sites' copies, are keyed by the site's name.
- **Fix:** The file's trailer has the gateway's address. A gateway repeats the `off` commands in another site's file with
  its own address, and then removes the address from it. Taking every file in the directory was rejected: sites may share one, and a
  spare machine would take its new site off the air.
- **Cost:** A spare machine with the same address at both sites does that. A camera's exception from a site's `off` is lost.
- **Open:** A rename in the same restart as a change of address, or as the upgrade from 0.3.0.
- **Tests:** `AirFileTest.ARenamedSiteKeepsItsOffCommandsUntilAnOn` and `AirFileTest.ASiteAtAnotherAddressIgnoresTheFile`.
