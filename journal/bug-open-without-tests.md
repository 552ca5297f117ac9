# Open bugs that have no test

Developers (models) found these, most by reading. None is fixed. Most are what remains of a bug whose own file has the
details.

- **Revoking by name misses a credential** that a restored backup lacks, if 0.3.0 issued it or checks it.
- **A viewer stays blank for 15 s** on thin uplinks with constant views, in 2 of 84 simulated seeds.
- **`record` calls a complete take of cues incomplete** if a gateway of 0.3.0 takes over at their site.
- **A crashed site is called stopped** after its renewal, if only gateways of 0.3.0 know its new credential.
