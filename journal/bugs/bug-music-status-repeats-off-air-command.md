# Bug: the music's status repeats a command that was refused off the air

- **Found by** an independent tester (a model).
- **How it showed.** After `air on`, a guest of another site got the title of a failed `music load` five times a second.
- **Cause.** The status repeats the last error, and each block has a new capture time.
- **Fix.** An error keeps the time of its command. A status has a [private](../derived-data.md) error only while the site
  is off the air, and its block is then marked as private.
- **Test.** `privacy/no_publisher_leaks_off_air_input`.
