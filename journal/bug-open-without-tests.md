# Open bugs that have no test

Developers (models) found these, most by reading. None is fixed. Most are what remains of a bug whose own file has the
details.

- **Revoking by name misses a credential** that a restored backup lacks, if 0.3.0 issued it or checks it.
- **A viewer stays blank for 15 s** on thin uplinks with constant views, in 2 of 84 simulated seeds.
- **`record` calls a complete take of cues incomplete** if a gateway of 0.3.0 takes over at their site.

## Leads

Independent testers (models) saw these on real processes, and did not reduce them to a case.

- Siblings that reconnect sometimes lose 1 to 12 track messages.
- A track of 0.8 Mbps beside a voice loses up to 10% of its messages on a downlink of 3.5 Mbps, and stays `available`.
- `list_tracks` says `available` 18 s after the site's only gateway has died.
- With chronyd at 64 s polls and no drift file, streams were still refused with `clock_error` after 90 s, in 1 of 3 runs.
