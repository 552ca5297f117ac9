# Bug: `--learn-room` refused a FIFO whose writer ended within 8 s

- **Found by** an independent tester (a model).
- **How it showed.** With 4 s of frames in a FIFO, the command exited with 2 after 30 s. Release 0.5.0 stored the room.
- **Cause.** Only standard input was allowed to end before the images spanned 8 s.
- **Fix.** At the timeout, 30 images of any source suffice, and a warning says that they span less.
- **Test.** `test_capture.py`, `test_a_room_is_learned_from_a_fifo_whose_writer_ends_early`.
