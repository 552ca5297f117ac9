# The edge's installer and `systemctl reload` succeeded for a refused reload

Found by an independent tester (a model). After an edit of `max_viewers` on the machine, the installer printed "reloaded",
and a revoked ticket was still admitted.

**Cause.** The installer compared the bundle with the file on disk instead of the running settings, and awaited no answer.

**Fix.** The running process answers each request for a reload; see [the decision](../reload-confirmation.md).

**Tests.** `test_the_running_settings_decide_on_a_restart_and_not_the_installed_file`, and tests/sdk/test_reload.py.
