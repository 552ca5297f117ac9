# Bug: a relay kept receiving an upper layer that nobody could use

- **Found by** the fault search: seed 301528. A developer (a model) traced it.
- **How it showed.** A site received layer 1 of a stream for 2.7 s without layer 0, and relayed it to nobody. That wastes the source's uplink.
- **Cause.** A released track lingers for 1.5 s, in case a viewer returns. A takeover starts that time for every restored track, also for one that the
  site only relayed, and the schedule has several takeovers in a row.
- **Fix.** An upper layer lingers only while the site has the layer below.
- **Test.** The schedule `upper_layer_lingers_without_its_base`, formerly an expected failure.
