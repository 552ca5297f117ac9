# Failures known from similar systems

Each has a test, so that a redesign cannot bring it back unnoticed.

| what must hold | test |
| --- | --- |
| Refused streams return unaided after a link was below one stream | `NetworkChangesTest.RefusedStreamsReturnUnaidedAfterALinkWasBelowOneStream` |
| A 180 ms link that falls to a fifth and returns is full again within 5 s | `NetworkChangesTest.ALongLinkThatFallsToAFifthRecoversWithinFiveSeconds` |
| After idling, a request for four times the capacity costs held streams nothing | `NetworkChangesTest.AHeldStreamLosesNothingWhenFourTimesTheCapacityIsRequestedAfterIdling` |
| Ample links with jitter and scheduling noise give no refusal | `NetworkChangesTest.AmpleLinksWithJitterAndSchedulingNoiseGiveNoRefusal` |
| Capacity within 5% of a stream boundary causes no oscillation | `NetworkChangesTest.CapacityNearAStreamBoundaryCausesNoOscillation` |
| A slow ramp ends where a fresh start would | `NetworkChangesTest.ASlowRampEndsWhereAFreshStartWould` |
| Key-frame requests of 30 viewers are merged and limited | `SystemTest.ThirtyViewersThatSwitchAtOnceCostTheCameraFewKeyFrames`, `KeyframeLimiterTest.HoldsKeyFramesUnderAThirdOfAnySixtyFramesInAFlood` |
| A switch at any key-frame phase is decodable within 500 ms | `SystemTest.ASwitchAtAnyKeyFramePhaseIsDecodableWithin500Ms` |
| Repair of burst loss on a full link stays in budget and never leaves late | `LossRepairTest.HeavyBurstLossOnAFullLinkStaysInBudget`, `LossRepairTest.RetransmissionAloneFailsOnALongLinkAndNeverLeavesLate` |
| A step in path delay does not move the shared clock | `NetworkChangesTest.AStepInPathDelayDoesNotMoveTheCaptureGrid`, `PeerClockTest.DelayStepsDoNotMoveTheOffset` |
| Hours at ±400 ppm keep instants synchronized | `PeerClockTest.TracksOppositeSkewsOf400PpmForHours`, `Soak.FourMinutesOfDriftChurnAndFaultsKeepQualityAndMemory`, and `./run soak` |
| Stalls cost quality and no promise | `StarvationTest.StallsCostQualityAndNoPromise`, `PeerClockTest.ErrorBoundCoversStallsInOneDirectionAndRecoversAfterThem` |
| Counters work across their wrap | `FrameDeliveryTest.CountersWrapWithoutLoss`, `PacketNumberWrapTest.PacketsCrossTheBoundaryInAnyOrder` |
| A 1,280-byte path works, also when it appears mid-run | `NetworkChangesTest.A1280BytePathWorksFromTheStartAndWhenItAppearsMidRun` |
| A session follows its peer to a new address | `SystemTest.SessionsFollowASiteWhoseNatChangesItsPorts`, `SessionTableTest.ReplayedOrOlderPacketDoesNotMoveTheAddress` |
| A paused viewer changes neither others' latency nor gateway memory | `ClientFaultsTest.APausedViewerChangesNeitherTheLatencyOfOthersNorGatewayMemory` |
| A gateway restarted under full load rejoins within 2 s | `FailoverTest.AGatewayRestartedUnderLoadCanTakeOverWithinTwoSeconds`, `HandshakeTest.RestartedGatewayRegains500PeersThatDialItWithinTwoSeconds` |
| A restarted camera flows at once, and its old packets are rejected | `ClientFaultsTest.ARestartedCameraIsReportedOfflineAndThenFlowsAtOnce`, `SessionTableTest.*OldPacketsAreRejected` |
| Delivery resumes at the live edge | `ClientFaultsTest.DeliveryResumesAtTheLiveEdgeAfterAPauseOrRestart` |
| Overload drops the oldest frames, and counts each drop with its cause | `SchedulingTest.ABacklogLosesItsOldestFrames`, `SchedulingTest.OverloadDropsOnlyTheLowestPrioritiesAndCountsEachDrop` |
| Ten cameras firing together fit a 212,992-byte socket buffer | `FrameDeliveryTest.TenCamerasFiringTogetherFitTheDefaultSocketBuffer` |

The tests in `tests/system/` run whole spaces in the simulator with streams of 1.5 Mbps, and check the four promises in
every run.
