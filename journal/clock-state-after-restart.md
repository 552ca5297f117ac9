# Clock state after a restart

## A site's only gateway restarts during a clock step

In schedule 85000115, the wall clock steps by 13.8 ms while the gateway is down. The new process states an error of 2 ms,
and no packet contradicts it: a viewer claimed 3.3 ms for captures 16.2 ms apart.

Remote gateways report the path's earlier delays. A step changes the two directions by opposite amounts, so a restarted
gateway could derive the earlier reference from them, and cover both times.

**That was tried and removed.** The wrong guess was that a false detection only widens the error. On asymmetric routes, gateways
recalled a step of 10 ms that had never happened. A later real step left them with the false time alone, and the audit saw 43 late
frames. In schedule 90002576, a route change during the restart gave instants of 50 ms. A stored snapshot [later fixed](bugs/bug-clock-step-forgotten-beside-sibling.md) the restart. For a reboot, a
[second version](bugs/bug-clock-step-forgotten-with-empty-disk.md) of the idea keeps both times covered.

## A route changes while a standby acquires its offset

In schedule 73000402, two routes lengthen in one direction when a standby's sessions are a second old. The standby
inherited its sibling's offset but not its error bound, and took over with 112 ms of error. It now also inherits the
bound, which grows by the maximum skew after the sibling's session ends.
