# Open bugs that had no test

Developers (models) found these, most by reading. None is fixed. Another developer (a model) then wrote the tests, each
with a control. `OlderGatewayFilter` stands in for a gateway of 0.3.0 by rewriting its messages.

| Bug | Test | What it shows |
| --- | --- | --- |
| Revoking by name misses a credential that 0.3.0 issued or checks | `RestoredSpaceTest.ExpectedFailure*030*` | The list does not revoke it, or lacks its serial |
| `air on` is confirmed beside 0.3.0 | `InitialOffTest.ExpectedFailure*` | The confirmation, while the followed sibling is off the air |
| A site keeps the rival without cameras | `RivalWithoutCamerasTest.ExpectedFailure*` | The link, for all four triggers |
| Cameras leave a viewer that reaches one gateway | `SingleGatewayViewerTest.ExpectedFailure*` | The camera's selection, for both triggers |
| Beside a site of 0.3.0, a standby without cameras takes over, or a recovery takes 10 s | `OlderSiteTest.ExpectedFailure*` | The takeover, and the time without a link. Real gateways of 0.3.0 at the other site also failed `standby_without_cameras_takes_over`, in 2 of 2 runs |
| `record` fails a take of cues after a gateway of 0.3.0 takes over | `TrackPublisherTest.ExpectedFailure*` | The idle reports stop. `TrackCompletenessTest.AListedTrackWhoseIdleReportsStopHasAGap` has the consequence |
| `replay` misses a silence | `SessionLossDetectorTest.ExpectedFailure*` | The detector's verdict, for both triggers |
| A camera of 24 fps loses frames without time references | `MixedRateSweepTest.ExpectedFailureSensorOf24*` | The loss |
| chronyd leaves its stated error after a route change alone | `ChronyProtocolTest.ExpectedFailureAnOvershoot*` | A recorded reply that is 1.7 ms outside |
| A viewer is blank with constant views | `constant_views_leave_viewer_blank` | A blank of 3.3 s |

**chronyd.** For 10 minutes on a loaded machine, 48 instances polled mock servers every 0.25 to 1 s. The one-way delays,
of up to 30 ms, swapped or changed every 15 to 50 s. 1,728 of 104,521 replies were outside the bound, by up to 14.6 ms.
[Earlier recordings](bug-corrected-offset-triples-chrony-error.md) gave at most 0.24 ms.

**Constant views.** [The blank of 15 s](bug-viewer-stays-blank-behind-other-viewers.md) was not reproduced, in a new
scenario of four such sites. Of 200 seeds whose uplinks can carry a stream of every view, one had a blank of over 1 s.
With two random streams in each view and no such condition, all of 8 seeds had blanks of 4.8 to 11.2 s.

## Leads

Independent testers (models) saw these on real processes, and did not reduce them to a case.

- Siblings that reconnect sometimes lose 1 to 12 track messages.
- With chronyd at 64 s polls and no drift file, streams were still refused with `clock_error` after 90 s, in 1 of 3 runs.
- A gateway without streams took 1.97 s to stop with a deadline of 1,000 ms; the limit is 2 s.
- While `time.source = "none"` was rolled out, a viewer lost 6 to 11 frames of its own site, in 2 of 3 runs.
- In a space with gateways of 0.3.0, a track that was off the air was once listed as `available` for 3.8 s.
- A revoked, running gateway once reported itself as active, and a healthy site as down.
- A standby still exported a critical `site_down` 5 s after the site had recovered.
- `export` exits with 2 on a full disk, and `plan` does not warn of a site that has just died.
- On overloaded cores, an inter-coded camera that resumed with 275 ms of latency had gaps of 2 s, in 3 of 6 runs, and in
  none of 6 before [the earlier release of instants](bug-replay-loses-main-layer-after-pause.md).
