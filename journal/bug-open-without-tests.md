# Open bugs that have no test

Developers (models) found these, most by reading. None is fixed. Most are what remains of a bug whose own file has the
details.

- **The space clock exceeds its stated error** by about 1 ms, at times, when chronyd's routes change or fail.
- **An `air off` ends** if its site's name, address and file path all change at once.
- **Revoking by name misses a credential** that a restored backup lacks, if 0.3.0 issued it or checks it.
- **A viewer stays blank for 15 s** on thin uplinks with constant views, in 2 of 84 simulated seeds.
- **`record` calls a complete take of cues incomplete** if a gateway of 0.3.0 takes over at their site.
- **Needless takeovers** follow some total outages between sites that are 180 ms apart.
