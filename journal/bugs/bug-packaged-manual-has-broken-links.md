# The packaged manual had broken links

- **Found by:** An independent tester (a model).
- **Symptom:** In `/usr/share/doc/viewcast`, links to examples, headers, the README and from the changelog led nowhere.
- **Cause:** The links follow the source tree, and the package has another layout and no sources.
- **Fix:** The installation rewrites them, and names a source file in text. The package now has the README.
- **Test:** `test_each_relative_link_of_the_manual_has_its_file` in `Sdk.package`.
