# The installer reported a reload that the gateway refused

Found by an independent tester (a model). After a manual edit of gateway.toml, it printed "reloaded" while the old
deadline stayed in force.

**Cause.** It compared the bundle with the file on disk, and a signal has no reply.

**Fix.** The gateway removes the installer's `reload-pending` file when it accepts a reload. If the file remains for 10
s, the installer restarts the gateway. A running gateway of 0.3.0 is therefore restarted.

**Test.** `Sdk.installer`, `Sdk.deployment`.
