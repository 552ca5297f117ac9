# Bug: a ticket key that was replaced after a public show could return

- **Found by** an independent tester (a model), after the installer began to record withdrawn keys.
- **How it showed.** An edge had one shop's key, then a public show, and then another shop's key. A bundle that was written
  afresh with the first key installed with exit code 0.
- **Cause.** The installer withdrew only the keys that the installed `edge.toml` names, and a public show names none.
- **Fix.** During a public show, every key file on the machine counts as installed.
- **Test.** `test_a_key_that_is_replaced_after_a_public_show_is_withdrawn` in `Sdk.edge_installer`.
