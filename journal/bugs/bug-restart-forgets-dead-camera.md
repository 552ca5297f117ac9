# A restart forgets a dead camera

An independent tester (a model) saw "No faults" with a dead camera, after its gateways had restarted.

**Cause.** A gateway knows only the cameras that have a pose or have connected since its start. `camera_count` makes only
credentials.

**Fix.** Each gateway stores the index and serial of those that have connected, in `SITE-gateway-INDEX.cameras`, and lists
them in its status. A new key in the gateway file would break rollbacks, and would warn of spare credentials.

**Cost.** One thread. A camera that is retired stays a warning until it is revoked; a restart no longer clears it.

**Tests.** `CameraFileTest.*`, and the case `restart_forgets_dead_camera`.
