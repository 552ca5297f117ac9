# The installer keeps another site's token

Found by an independent tester (a model), as a regression of the [fix for withdrawn
tokens](bug-install-bundle-restores-withdrawn-token.md).

**Symptom.** A machine gets another site's bundle, by mistake or as a spare, and then its own again. The installer
prints "kept" and "started", and exits with 0. The gateway then has the other site's token and browser credential: its
own site's `air off` is refused, the other site's token puts it on the air, and `--check`, and so every reload, fails.
Repeating the installation changes nothing.

**Likely cause.** `is_withdrawn` in `viewcast-install-bundle` treats every hash in `installed-hashes` as withdrawn,
whichever site's file replaced it. The installer also checks the bundle's files, and not the mixture that it leaves.

**Not fixed.** Test: `installer_keeps_other_sites_token`.
