# The running process confirms a reload

`systemctl reload` only checked the files beside a SIGHUP, so it succeeded for a reload that the process refused. The
gateway's installer waited for the removal of a marker file. The edge's installer was a separate script without that wait.

| Option | Result |
| --- | --- |
| A marker file for the edge too | An edge writes no file, `systemctl reload` would still succeed, and a refusal takes the whole timeout |
| A signal as the answer | It has no room for a reason, and a service may not signal root |
| A control socket on which the process listens | It needs an access check and a place in each event loop |
| **The requester listens, and the process connects before it reads its files** | SIGHUP remains the access check, and the answer is never about older files |

The socket has an abstract name, so the units' sandboxes are unchanged. The requester checks the peer's process id. A local
user who occupies the name can turn a reload into a restart and read the reason of a refusal, but cannot forge a confirmation.

The installers are now one script. It predicts nothing: the files `restart-pending` and `reload-pending` and the call of
`--reload-from` are deleted. It restarts after exit code 3 only. Restarting after every failed reload would stop a working
gateway whose user cannot read a new TLS key. `systemctl` does not pass an exit code on, so the installer repeats a failed request.

**Costs.** A process of an earlier release gives no answer, so an installation without `--restart` between a package's upgrade
and the restart waits 20 s and then [fails](bugs/bug-installer-restarts-process-of-earlier-package.md). A gateway's new token now needs only a reload.
