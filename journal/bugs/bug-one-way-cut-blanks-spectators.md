# A one-way cut blanks spectators for seconds, or for the whole cut

Found by an independent tester (a model), in three forms.

| Lost packets | Cause | Fix | Test in `EdgeFailover` |
| --- | --- | --- | --- |
| From an edge to its parent | The parent stopped feeding, but kept its offer, and its heartbeats arrived | It withdraws the offer after 450 ms of silence | `AnEdgeLeavesAParentThatNoLongerReceivesItsPackets` |
| From a native viewer to its edge | The same | The same. The viewer's heartbeat to its selected edge is now 80 ms instead of 500 ms | `ASpectatorLeavesAnEdgeThatNoLongerReceivesItsPackets` |
| From the origin to all other sites | The origin counted as isolated only if it received nothing | It also needs an acknowledgment within 3 s | `AnEdgeLeavesAnOriginWhosePacketsReachNoOtherSite` |

The side that misses the packets decides. The other side could read its acknowledgments instead, but a long queue on its own
line would then look like a cut.
