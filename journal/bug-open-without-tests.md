# Open bugs that have no test

Developers (models) found these, most by reading. None is fixed. Most are what remains of a bug whose own file has the
details.

- **Promises 1 and 4 hold only to about 12 ms of asymmetry** without a time source, on full uplinks of a few Mbps.
  Queues use part of the margin (peer-clock.md). It was measured with 64 sites. 336 simulated runs of 2 to 24 sites, at
  0.6 to 3 Mbps with 20 ms of asymmetry, had no late frame. The window between two source sites was not tried.
- **The space clock exceeds its stated error** by about 1 ms, at times, when chronyd's routes change or fail.
- **An `air off` ends** if its site returns to an earlier name at a new address.
- **Repaired frames are dropped** if they trail a later frame by over 170 ms.
- **A viewer with a local stream lacks remote ones** while its site's views keep changing.
- **The last Annex B frame before a pause** is dated at the resumption.
- **A site's only gateway confirms `air off`** after its revocation or replacement, if no peer has refused it.
- **An outside subscriber loses messages** until its copies are reduced, and all of a track that exceeds its line.
- **A site that has lost a gateway has "no report"** in the list of who is watching, beside its listed viewers.
- **Revoking by name misses a credential** that a restored backup lacks, if a clock that was ahead issued it, or 0.3.0.
