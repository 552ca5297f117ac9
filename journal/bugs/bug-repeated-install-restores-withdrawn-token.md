# Repeating an interrupted installation restores a withdrawn token

- **Found by:** An independent tester (a model), who interrupted the installer at each of its renames.
- **Symptom:** An installation failed just after it had installed the token. That token was replaced on the machine, and
  the repeated installation restored it, with exit code 0.
- **Cause:** Since the [fix for interrupted installations](bug-interrupted-install-keeps-withdrawn-token.md), a file's
  hash is recorded only after all files are installed, so `is_withdrawn` does not know the token.
- **Fix:** The new hash is stored first again, with a line that exempts it only while the machine still has the file
  that it was to replace.
  withdrawn if the installed one has neither.
- **Test:** `repeated_install_restores_withdrawn_token`.
