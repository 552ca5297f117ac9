# A repeated installation keeps a withdrawn token

- **Found by:** An independent tester (a model).
- **Symptom:** `viewcast-install-bundle` was ended by a failed `sync` or by SIGHUP, and was repeated. It exited with 0,
  and said that it had kept the machine's token. The withdrawn token still gave `air on`, and the new one was refused.
  With a renewed gateway credential, each repetition exits with 2 instead.
- **Cause:** The installer stores `installed-hashes`, with the new token's hash, before it replaces the token.
  `is_withdrawn` then takes the new token for one that the operator has replaced.
- **Fix:** `installed-hashes` also names each pending replacement, with the hash of the file that it replaces.
- **Test:** `interrupted_install_keeps_withdrawn_token`.
