# Bug: a gateway that takes over behind an empty policer never measures it

- **Found by** a developer (a model): the stored schedule `policed_uplink_recovers` failed in 5 of 12 runs whose first packets were a
  few bytes longer.
- **How it showed.** A policed uplink fell from 4.0 to 1.1 Mbps just after a standby had become active. That gateway lost 53 to 75%
  of its bytes on every link for seconds, kept its estimate, and viewers were told `path_lossy`.
- **Cause.** A policer is recognized by a backlog below which nothing is lost. This gateway had never seen the bucket filled.
- **Fix.** If most bytes of the uplink are lost, on several links, and the rest pass at a steady rate, that rate is tried like any
  other fit: it stays only if pacing by it halves the loss. All 12 runs pass.
- **Failed attempt.** Refusing a second fit at the configured rate changed nothing, because no other fit was found.
- **Test.** The schedule `takeover_finds_the_policer_empty`.
