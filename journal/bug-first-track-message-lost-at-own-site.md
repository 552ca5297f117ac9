# Bug: first track message lost at own site

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A subscriber waits for `*/*`. A program at the same site creates a track client and publishes one cue at
  once, which succeeds.
- **How it showed.** The test expected 10 cues; got 7.
- **Cause,** by reading. The subscriber requests a track only after the catalog lists it (`data_subscriber.cpp`), and
  the gateway keeps no message.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/first_track_message_lost_at_own_site.py`, an expected failure.
