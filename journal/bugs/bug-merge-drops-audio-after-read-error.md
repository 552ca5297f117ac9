# `merge` dropped audio after a read error

- **Found by:** An independent tester (a model).
- **Symptom:** One failed read cost 1 s of audio, and `merge` said `complete`.
- **Cause:** A file has one cursor for frames and one for messages. Only the damage of the first counted.
- **Fix:** The gaps are the union of both cursors' damage.
- **Test:** `test_no_read_error_costs_a_merge_an_item_without_a_failure` in Sdk.exports fails each read in turn.
