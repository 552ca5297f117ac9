# An outside viewer's line is blamed for the studio's full uplink

Found by an independent tester (a model).

**Symptom.** A viewer outside the studio asks for more than the studio's uplink carries. It is told "the connection from
the gateway of nyc to this viewer (about 3934 Mbps) is full". The status and the alert say `last_hop_full`, "with 12.0
of 4000.0 Mbps in use", and "Connect the viewer by cable or faster Wi-Fi". Nothing names the uplink.

**Cause.** `admit_last_hop` returns only layer limits, and `stream_status.cpp` always reported the last hop, even when the
`OutsideViewerBudget` was the full one.

**Fix.** A limit that the viewer's own path would not have set is reported as `uplink_full`. The uplink's use in the status
now counts outside viewers; it would have read "0.0 of 20.0 Mbps in use".

**Test.** `AccessControlTest.AnOutsideViewerIsToldThatTheUplinkIsFull` and
`SiteUsage.TheUplinkCarriesTheStreamsOfOutsideViewers`. They replace the case with real processes, which named the uplink.
