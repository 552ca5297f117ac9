# Rolling back a rename to 0.3.0 ends `air off`

- **Found by:** An independent tester (a model), as a regression of the fix for a renamed site.
- **Symptom:** A lone gateway is taken off the air, and restarts under a new site name. Release 0.3.0 then starts with the
  earlier name, and is on the air. Before that fix it was off the air. The current release stays off the air.
- **Likely cause:** `AirFile` renames the earlier name's file to `*.air.renamed`, which 0.3.0 does not read.
- **Fix:** That file stays, and only loses its address. Returning to the earlier name therefore brings its `off` back, even
  after an `on` under the new one.
- **Test:** `AirFileTest.TheFileOfASitesEarlierNameKeepsItsOff`.
