# A site follows a rival without cameras, instead of a relay

Found by an independent tester (a model).

**Symptom.** A site's gateways had lost each other, and only one kept the cameras. That one stopped receiving site b.
A relay served b for 10 s. From then on, b got no frame and the false cause `camera_offline`, in 4 of 4 runs.

**Cause, by reading.** Once the session with the higher term has ended, `NeighborTable::select_active_gateway` selects
the remaining rival. Site b then takes that gateway's word that the camera is offline, although a relay can deliver it.

**Fix.** None yet.

**Test.** `tests/known_issues/cases/site_keeps_rival_without_cameras.py`.
