# Bug: the service's reload kills a gateway that has just started

- **Found by** an independent tester (a model). It began when the unit sent SIGHUP before its check.
- **Promise.** A reload applies the files, or leaves the old settings in force.
- **Trigger.** The unit's `ExecReload` lines run within about 5 ms of the start. With `Type=exec` the unit is active then.
- **How it showed.** SIGHUP ended the gateway in 10 of 10 starts, and in none with the earlier order, whose check took
  longer than that. systemd was not run. It counts SIGHUP as a clean exit, so `Restart=on-failure` would not apply.
- **Cause.** `run_gateway` blocks SIGHUP only after the program's libraries are loaded and its options parsed.
- **Partial fix.** The check runs first again, as in 0.3.0, and SIGHUP follows whatever its result. That only narrows the
  race: under load the case still failed 2 of 10 runs, and 1 of 6 with 0.3.0's program.
- **Fix.** `gateway --reload-pid` waits until `/proc/PID/status` shows SIGHUP as blocked, or the process is gone. The
  signal then stays pending until the gateway's loop handles it, so the reload is not lost either.
- **Not chosen.** Blocking the signal earlier, or in a wrapper, only narrows the race. With `Type=notify` every start
  would depend on a notification that no test sends to a real systemd. Shell commands in the unit worked, but their
  quoting broke the testers' substitute for systemctl.
- **Tests,** which run the unit's commands without systemd: `service_reload_kills_starting_gateway`, and
  `service_reload_kills_slowly_starting_gateway`, which widens the race to 1 s.
