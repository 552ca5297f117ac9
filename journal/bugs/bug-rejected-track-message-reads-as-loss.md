# A rejected track message read as a loss

- **Found by:** An independent tester (a model).
- **Symptom:** A publisher that repeated each rejected message left gaps in the sequence numbers.
- **Cause:** The sequence number rose before the check of the rate.
- **Fix:** It rises only for an accepted message.
- **Test:** `test_a_rejected_message_leaves_no_gap_in_the_sequence` in `tests/sdk/test_tracks.py`.
