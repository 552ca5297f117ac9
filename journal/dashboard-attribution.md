# Dashboard figures that named the wrong cause

- **Bursty loss.** The status showed the estimate for loss repair, which omits bursts of over 24 packets. In the simulator, 15% in
  bursts of 20 appeared after about 15 s as 6%, and cleared about 20 s late. Plain counters over 5 to 15 s show 15% within 6 s,
  and clear within 6 s. Once the trees have left the link, it carries about 13 packets a second, and the figure varies from 5 to 22%. The
  estimate itself is unchanged, because parity cannot repair such bursts.
- **Uplink or link.** With one loaded link, the estimator sometimes lowers that link instead of the uplink. The idle links' delay
  rose by 40 ms at the same time, so the `LinkMonitor` uses that as evidence. The estimator is unchanged, and so is the viewer's refusal.
- **A cut between siblings.** The replaced gateway listed its own refusals for a viewer that its sibling served. Removing all of its
  viewers would hide those that reach only this gateway, so only those are removed that report more than it grants.
- **Back on the air.** The wait for a key frame counted as the viewer's loss. A grant now counts once it is 3 s old.
