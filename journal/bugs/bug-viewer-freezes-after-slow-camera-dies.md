# `viewcast viewer` was reported to freeze after a slow top camera died

- **Found by:** An independent tester (a model), once.
- **Not reproduced.** 44 deaths of cameras with 0.5 to 15 fps, local and remote, some after a pause, killed, stopped or cut off,
  above a camera with key frames only or on request. The lower rank stood in after 0.5 to 2.6 s.
- **Likely cause:** The output stays with a camera until its next capture is overdue, so a very slow one holds it for
  its period ([bug-dead-slow-camera-stays-between-captures.md](bug-dead-slow-camera-stays-between-captures.md)).
