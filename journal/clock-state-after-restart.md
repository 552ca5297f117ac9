# Clock state after a restart

## A site's only gateway restarts during a clock step

In schedule 85000115, the wall clock steps by 13.8 ms while the gateway is down. The new process states an error of 2 ms,
and no packet contradicts it: a viewer claimed 3.3 ms for captures 16.2 ms apart.

Remote gateways already report the path's earlier delays. A step changes the two directions by opposite amounts, so
`ClockMesh::recall_reference` derives the earlier reference from them, and the tracker covers both times.

This applies only to precise references and steps up to 21 ms, where a false detection only widens the error. After a
larger step the tracker would use the recalled time alone, and a route change could make that wrong. A step between
21 ms and the one-way delay therefore remains undetected in this case.

## A route changes while a standby acquires its offset

In schedule 73000402, two routes lengthen in one direction when a standby's sessions are a second old. The standby
inherited its sibling's offset but not its error bound, and took over with 112 ms of error. It now also inherits the
bound, which grows by the maximum skew after the sibling's session ends.
