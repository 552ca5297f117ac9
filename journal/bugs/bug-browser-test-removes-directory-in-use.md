# A browser test fails now and then while it removes its directory

- **Found by:** A run of CI on a loaded machine.
- **Symptom:** `Browser.sound` failed with `ENOTEMPTY` in its cleanup, and then timed out, since its processes kept running.
- **Cause:** `LocalSite` removed its directory before it ended its processes. After the test's revocation, they store the
  new list there.
- **Fix:** It ends its processes, and awaits their exit first. No assertion changed.
- **Test:** `Browser.sound`. The race has no test of its own.
