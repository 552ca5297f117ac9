# Bug: a viewer on the studio's busy Wi-Fi is charged to the uplink

- **Found by** a developer (a model), among the stored schedules that fail when the first packets are a few bytes longer. It was
  the cause of 91002971, 91003859, 93000665 and 93002185, and of the new seed 200612.
- **How it showed.** The viewer was refused the studio's own streams with `outside_share_full`, although none of its frames
  crossed the uplink. Its packets and probes also passed without a queue, so the estimate of an uplink of 3.9 Mbps rose to 8.0,
  and other sites lost layers.
- **Cause.** One location decided both what the viewer may see and whose capacity it uses. Behind 20 to 30 ms of aggregation, few
  round trips take under 10 ms, so the viewer was outside, which is the safe answer only for privacy.
- **Fix.** `ViewerLocator::uses_uplink`. A viewer with a LAN address is not charged if the minimum delays of the two directions
  have added up to 10 ms or less within the last 10 s. It still gets nothing that is off the air.
- **Test.** `AdmissionTest.AViewerOnABusyWifiIsNotChargedToTheUplink`, and the schedule `wifi_viewer_is_charged_to_the_uplink`.
- **Open.** Its audio and data tracks, and browsers, are still admitted against the uplink. A viewer that moves from the LAN to
  a VPN's private address can stay uncharged for somewhat over 10 s.
