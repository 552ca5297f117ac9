# `export` was silent about the gaps that a take only counts

- **Found by:** An independent tester (a model).
- **Symptom:** A camera had 125 gaps in a take. An export of two seconds near the end lacked half of its frames, and
  printed no warning.
- **Cause:** A take lists 100 gaps of a source, and counts the others in a note. `export` read only the list.
- **Fix:** It also prints that note for each source that it exports. The take stores no times for those gaps, so the
  warning says that the export may cover them.
- **Test:** `test_an_export_names_the_sources_whose_gaps_the_take_only_counts` in Sdk.exports.
