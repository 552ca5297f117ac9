# An unoptimized `viewcast` crashed in `init` and `bundle`

- **Found by** an independent tester (a model), in a build of 0.4.0 with `-O0`.
- **Cause:** The monitor's graphs and the authority's `history.txt` both had a type `viewcast::SpaceHistory`. Unless their constructors
  are inlined, the linker takes one for both. Release builds worked only because they inline them.
- **Fix:** The second is now `AuthorityHistory`. The same renaming ended the crash of that build. `doctor` likewise had a second
  `Severity`, with other values, which is now `FindingLevel`.
- **Test:** `tests/sdk/test_type_names.py`.
