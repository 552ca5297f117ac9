# The send queue's limit

**Problem.** One tick for 100 outside viewers of 8 streams with 4 layers is 3,200 transfers. The queue held 2,048, and
dropped the earliest deadline, which is that of another studio. That studio got 19% of its frames on an idle uplink.

**Options.** A fixed limit of 65,536 gave 99%, but lets a few subscriptions build a queue whose planning is quadratic.
Passing the admitted count down from the Forest and the viewer service couples three modules.

**Choice.** Only admitted subscriptions get transfers, so the queue counts its distinct pairs of peer and track when it
reaches its limit, and allows 4 more transfers for each. It evicts an eighth of the limit at once, in the order of
`get_eviction_key`, and tells `PeerDecodeState` of each drop, so that the broken chain is known.
