# Bug: images that one directory lacks put a rig out of step

- **Found by** an independent tester (a model).
- **How it showed.** With five images missing, 95 of 114 instants joined images that were recorded 333 ms apart.
- **Cause.** Playback indexed each directory's list of images, and ignored their numbers.
- **Fix.** The directories of a take share a playlist over the union of their numbers.
- **Test.** `PlaylistTest`.
