# The installer keeps another site's token

Found by an independent tester (a model), as a regression of the [fix for withdrawn
tokens](bug-install-bundle-restores-withdrawn-token.md).

**Symptom.** A machine gets another site's bundle, by mistake or as a spare, and then its own again. The installer
prints "kept" and "started", and exits with 0. The gateway then has the other site's token and browser credential: its
own site's `air off` is refused, the other site's token puts it on the air, and `--check`, and so every reload, fails.
Repeating the installation changes nothing.

**Cause.** `is_withdrawn` in `viewcast-install-bundle` treats every hash in `installed-hashes` as withdrawn,
whichever site's file replaced it. The installer also checks the bundle's files, and not the mixture that it leaves.

**Fix.** A file is kept only if the machine has the bundle's `gateway.pem`. With another credential, the current files
leave `installed-hashes`, because nobody withdrew them. A bundle whose token was withdrawn before that change is refused,
since the replacement is gone. The kept files are checked together with the bundle's, before anything is written. Comparing
site names was rejected: two spaces can have the same one, and two gateways of a site can have different certificates.

**Tests.** `installer_keeps_other_sites_token`, and in `Sdk.installer` `test_no_file_of_another_gateway_is_kept`,
`test_a_withdrawn_token_is_refused_after_a_bundle_of_another_gateway` and `test_a_kept_file_is_checked`.
