# `stage=SITE` showed a studio edge-on

- **Found by:** An independent tester (a model).
- **Symptom:** A studio with one camera appeared as a thin shell.
- **Cause:** The close-up looked outward from the origin, wherever the cameras were.
- **Fix:** If no camera is within 60° of that direction, the page and `export --stage` look from the nearest camera's
  side.
- **Test:** Browser.page_statements and Sdk.exports.
