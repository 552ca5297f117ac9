# Repeating an interrupted installation restores a withdrawn token

- **Found by:** An independent tester (a model), who interrupted the installer at each of its renames.
- **Symptom:** An installation failed just after it had installed the token. That token was replaced on the machine, and
  the repeated installation restored it, with exit code 0.
- **Cause:** Since the [fix for interrupted installations](bug-interrupted-install-keeps-withdrawn-token.md), a file's
  hash is recorded only after all files are installed, so `is_withdrawn` does not know the token.
- **Fix:** None yet. Proposed: before each replacement, record the pair of old and new hashes, and call the new file
  withdrawn if the installed one has neither.
- **Test:** The expected failure `repeated_install_restores_withdrawn_token`.
