# Iterating over a Python `TrackClient` raised when it was closed

- **Found by:** An independent tester (a model).
- **Symptom:** `ValueError` in the iterating thread, whereas a `Viewer`'s iteration ends.
- **Cause:** Only `Viewer` handled the closed handle.
- **Fix:** Both use `Client._iterate_until_closed`.
- **Test:** `TrackTest.test_closing_ends_the_iteration`.
