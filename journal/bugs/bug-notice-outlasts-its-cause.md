# A notice outlasted its cause by 5 s

- **Found by:** An independent tester (a model).
- **Symptom:** "lon is off the air." stayed over the live dancer.
- **Cause:** Any text that followed another within 5 s counted as recurring, and was held.
- **Fix:** Only the network's refusals are held, with the prefix "Intermittent:". Hiding a studio ends the hold.
- **Test:** Browser.page_statements.
