# plan left out a standby's own studio

Found by an independent tester (a model). With the URL of a standby, `plan` exited with 0 and said that the studio had
sent no status.

**Cause.** It skipped every entry that is not active, but a standby repeats its active sibling's figures.

**Fix.** It skips an entry only if `active_index` is null.

**Test.** `StatusReader.AStandbyRepresentsItsSiteWhileASiblingIsActive`.
