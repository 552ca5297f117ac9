# Every take raised a warning about its recorder

- **Found by** two independent testers (models), in plain use.
- **Symptom:** "viewer recorder loses frames of granted streams: its quality is 0.00" for the whole take, and a lower quality of the site.
- **Cause:** a recorder has no playout and sends no `ViewerReport`. The gateway took the default of 0 for a measurement.
- **Fix:** a viewer's quality is optional, and empty until its first report. Sums, metrics and problems skip such a viewer.
- **Cost:** `quality` can be null in the JSON. A recorder's real losses show in `take status`, and not in the dashboard.
- **Test:** `running_take_raises_false_warning`, `SiteMeter.AViewerWithoutReportsHasNoQualityAndNoLoss`.
