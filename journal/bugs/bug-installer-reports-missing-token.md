# The installer reported a missing token when TLS was first enabled

Found in a user trial by a model. The installer printed `gateway.toml.new: token: cannot open`, and then "started".

**Cause.** To decide on a restart, it checked the new gateway.toml beside the installed files, before it installed the token.

**Fix.** That check is deleted. The running gateway decides whether it needs a restart.

**Test.** `test_a_file_that_only_the_new_bundle_names_causes_no_message`.
