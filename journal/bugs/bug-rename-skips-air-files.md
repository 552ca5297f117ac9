# Bug: a rename skips two kinds of air files

- **Found by** an independent tester (a model).
- **Promise.** A renamed gateway keeps its `off` if its address or the path of its file stays the same, and a damaged
  state file takes the site off the air (privacy.md).
- **Triggers.** The file of the earlier name is damaged at the rename. Or an upgrade from 0.3.0 with a rename is rolled
  back, 0.3.0 confirms an `air off` under the earlier name, and the upgrade is repeated.
- **How it showed.** The site is on the air, also with the service's own state directory.
- **Cause.** `AirFile::repeat_off_commands` finds no command in a damaged file. It reads a file without a trailer only if
  the new name has no file, but the first upgrade has left one.
- **Fix.** A file of another name without a trailer counts if it is newer than the site's own, and as an `off` if it is
  damaged.
- **Cost.** In a shared state directory, such a file of a site that is no configured peer takes this site off the air at
  its next start.
- **Tests.** `rename_ignores_damaged_air_file` and `second_upgrade_with_rename_ends_air_off`.
