# A new bundle from a restored disk image or an older space file restored wider access

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** After a restore, `bundle` and the installers exited with 0, and `public = true`, `starts_off_air = false`, wider
  `local_networks` or a token that `http.token_file` had replaced was in force again.
- **Cause:** The installers compared only the times of the bundle's files, and any new bundle has new files.
- **Fix:** Each TOML file dates each access setting by the modification time of the space file that last changed it. The machine
  keeps the newest time of each, and refuses another value with an earlier time. `bundle` refuses the same while it still has the
  newer bundle. A restored token under its old name needed no change: the installer keeps the file that replaced it.
- **Rejected:** Refusing every value that was in force before forbids a second public show. One time for the whole file lets an
  unrelated edit of the restored file pass. A chain of predecessors passes an image from between two equal values.
- **A second tester (a model)** found four holes, which are closed: `bundle` named only the first outdated setting, lost the times with
  `bundles/`, ignored the listener's address, hosts and origins, and let a file from the future block a restriction.
- **Cost:** To alternate between two space files with different access settings, `touch` the one in use.
- **Tests:** `restored_disk_image_restores_access` and `test_an_older_space_file_makes_a_show_public_only_after_a_new_edit`.

## What no fix can cover

- An older file that is copied without its time has the same content and time as a deliberate edit back to that content. So
  [`bundle` asks for a confirmation](bug-copied-space-file-restores-access.md) of both.
- A new machine has no record of what was withdrawn, and a restored image has none either. Neither knows that the token of such
  an image is withdrawn.
