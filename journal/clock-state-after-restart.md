# Clock state after a restart

## A site's only gateway restarts during a clock step

In schedule 85000115, the wall clock steps by 13.8 ms while the gateway is down. The new process states an error of 2 ms,
and no packet contradicts it: a viewer claimed 3.3 ms for captures 16.2 ms apart.

Remote gateways already report the path's earlier delays. A step changes the two directions by opposite amounts, so
`ClockMesh::recall_reference` derives the earlier reference from them, and the tracker covers both times.

This applies only to precise references and steps up to 21 ms, where a false detection only widens the error. After a
larger step the tracker would use the recalled time alone, and a route change could make that wrong. A step between
21 ms and the one-way delay therefore remains undetected in this case.
