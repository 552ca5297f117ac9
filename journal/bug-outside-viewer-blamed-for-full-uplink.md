# An outside viewer's line is blamed for the studio's full uplink

Found by an independent tester (a model).

**Symptom.** A viewer outside the studio asks for more than the studio's uplink carries. It is told "the connection from
the gateway of nyc to this viewer (about 3934 Mbps) is full". The status and the alert say `last_hop_full`, "with 12.0
of 4000.0 Mbps in use", and "Connect the viewer by cable or faster Wi-Fi". Nothing names the uplink.

**Likely cause.** `admit_last_hop` returns only layer limits, and drops which budget was full: the last hop's or the
`OutsideViewerBudget`. `stream_status.cpp` then always reports the last hop.

**Not fixed.** Test: `outside_viewer_blamed_for_full_uplink`.
