# One gateway crash ends guests' views if the other site is dead

Found by an independent tester (a model). The only other site had lost power. When the active gateway crashed later, the
standby took over, and then refused its guest as `unreachable` with the cause `no_frames`. Release 0.3.0 keeps sending.

**Likely cause.** `StartBarrier::has_lost_contact` counts each site that did not leave gracefully as running, however
long both gateways had not heard it. The refusal is a documented cost, but its cause is not reported to the viewer.

**Not fixed.** Expected failure: `dead_site_makes_failover_refuse_guests`.
