# Slow recoveries and a stale reason under lasting faults

Found by `search-faults --lasting`, in the simulator only. The causes are not known, and no fix has been tried. Each
test is an expected failure in `tests/known_issues/schedules`.

`liveness.quality_753`: a link loses 36% of its packets from the end of a partition. Quality is 0.82, and 0.98 if the
link has that loss from the start. Seed 712 has the same symptom with 44% of loss alone.

`liveness.quality_790`: a takeover follows a lasting drop of the uplink and a short drop of the downlink. Quality is
0.86, and 1.00 without the short drop and with the thin uplink from the start.

`view_change.recovery_875`: both relays' uplinks fall to about 1 Mbps, and 0.1 s after the second drop a relay's gateway
stops. A view takes over 1 s to resume. Whether less is possible has not been shown.

Seed 357 had [another cause](bug-dead-camera-behind-relay-stays-bandwidth.md), which is fixed.
