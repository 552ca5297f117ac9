# Open bugs that have no test

Developers (models) found these, most by reading. None is fixed. Most are what remains of a bug whose own file has the
details.

- **Revoking by name misses a credential** that a restored backup lacks, if 0.3.0 issued it or checks it.
- **A viewer stays blank for 15 s** on thin uplinks with constant views, in 2 of 84 simulated seeds.
- **`record` calls a complete take of cues incomplete** if a gateway of 0.3.0 takes over at their site.

## Leads

Independent testers (models) saw these on real processes, and did not reduce them to a case.

- Siblings that reconnect sometimes lose 1 to 12 track messages.
- With chronyd at 64 s polls and no drift file, streams were still refused with `clock_error` after 90 s, in 1 of 3 runs.
- A gateway without streams took 1.97 s to stop with a deadline of 1,000 ms; the limit is 2 s.
- While `time.source = "none"` was rolled out, a viewer lost 6 to 11 frames of its own site, in 2 of 3 runs.
- In a space with gateways of 0.3.0, a track that was off the air was once listed as `available` for 3.8 s.
- A revoked, running gateway once reported itself as active, and a healthy site as down.
- A standby still exported a critical `site_down` 5 s after the site had recovered.
- `export` exits with 2 on a full disk, and `plan` does not warn of a site that has just died.
- On overloaded cores, an inter-coded camera that resumed with 275 ms of latency had gaps of 2 s, in 3 of 6 runs, and in
  none of 6 before [the earlier release of instants](bug-replay-loses-main-layer-after-pause.md).
