# Bug: an installation after a package's upgrade restarts the earlier release's process

- **Found by** an independent tester (a model), after the installers were merged.
- **How it showed.** With the new package and the old processes, an installation without `--restart` waited 20 s and then
  restarted the gateway and the edge. That is an unplanned upgrade, to a protocol that the other machines do not have yet.
- **Cause.** A process of 0.5.0 does not answer a reload request, and no answer meant that a restart is needed.
- **Fix.** If the silent process runs another executable than the requester, the reload fails instead, and the message names
  `--restart`. The process has received SIGHUP, so it applies what it can.
- **Not chosen.** Exit code 0, which would confirm a revocation that may not be in force.
- **Test.** `tests/regressions/access/installer_restarts_process_of_earlier_package.py`.
