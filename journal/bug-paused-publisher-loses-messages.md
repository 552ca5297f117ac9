# Other sites lose a track's first messages after its publisher was paused

- **Found by:** An independent tester (a model).
- **Symptom:** After the publisher's process was stopped for 3 s, a site that is 60 ms away lost the first 7 or 8 accepted
  messages, in 3 of 3 runs. After 1 s it lost none.
- **Likely cause:** The track is withdrawn during the pause, and then reaches other sites as late as a new one.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `paused_publisher_loses_messages`.
