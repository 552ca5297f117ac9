# A site follows a rival without cameras, instead of a relay

Found by an independent tester (a model).

**Symptom.** A site's gateways had lost each other, and only one kept the cameras. That one stopped receiving site b.
A relay served b for 10 s. From then on, b got no frame and the false cause `camera_offline`, in 4 of 4 runs.

**Cause.** Once the session with the higher term has ended, `NeighborTable::select_active_gateway` selects
the remaining rival. Site b then takes that gateway's word that the camera is offline, although a relay can deliver it.

**Fix.** A site names each selected gateway that has been contested for 1 s to its neighbours, with its term and client
counts. A neighbour answers if it has a link to a rival with a higher term, cameras, and no fewer cameras or viewers. The
site then closes its link, and uses relays. The case now delivers 150 of 150 frames.

The term alone does not decide: a site whose halves each reach a different site would lose the half that has its clients.
Nor can the gateway without cameras close its links itself, because it does not know whether the other site has a relay.

**Cost and limits.** `PathHealth` has three appended fields, which are absent while no gateway is contested. All three
sites need 0.4.0. The link stays if the gateway without cameras reaches more viewers, which get their frames through it.

**Test.** `UnreachableRivalTest`, and `tests/known_issues/cases/site_keeps_rival_without_cameras.py`.
