# One gateway crash ends guests' views if the other site is dead

Found by an independent tester (a model). The only other site had lost power. When the active gateway crashed later, the
standby took over, and then refused its guest as `unreachable` with the cause `no_frames`. Release 0.3.0 keeps sending.

**Cause.** `StartBarrier::has_lost_contact` counts each site that did not leave gracefully as running, however
long both gateways had not heard it. The refusal is a documented cost, and the viewer is now told `off_air`.

**Not fixed.** Expected failure: `dead_site_makes_failover_refuse_guests`.

**Rejected without a trial:** not counting a site that was silent while the sibling still answered. Take the same dead
site, and cut the gateway off from its sibling instead of crashing the sibling. Its input is the same. The operator then
replaces it, the replacement and the sibling confirm an `air off`, and its guests would get frames for good. The refusal
ends with `air on`; a leak cannot be undone. Proof of the sibling's crash, such as an ICMP error, does not help: a power
cut gives none, and the sibling can restart behind a later cut.
