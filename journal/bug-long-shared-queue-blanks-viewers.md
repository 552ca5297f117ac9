# Viewers behind a shared link with a long queue go blank

- **Found by:** An independent tester (a model), as a lead. A developer (a model) reproduced it.
- **Symptom:** Four viewers shared a link that fell to 10 of their 24 Mbps. With a queue of 500 ms, their top streams
  had gaps of 2.0 to 7.6 s; with 300 ms, of 2.1 to 4.3 s; with 20 ms, of 2.0 to 3.0 s. Each is one run on a busy machine.
- **Cause:** Not confirmed. A queue above the deadline makes every frame late until all viewers' estimates have fallen.
- **Open; not tried.**
- **Test:** `long_shared_queue_blanks_viewers`.
