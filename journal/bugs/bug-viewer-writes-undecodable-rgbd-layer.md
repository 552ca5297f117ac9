# Bug: `viewcast viewer` writes undecodable frames of a depth camera

- **Found by** an independent tester (a model).
- **How it showed.** With `--format framed` or `raw`, 0 of 45 frames decoded.
- **Cause.** It wrote only the top layer, which refines the others. Only `viewcastsrc` knew that.
- **Fix.** `StreamSelector` returns all layers of such a frame, and both programs concatenate them.
- **Test.** `viewer_writes_undecodable_rgbd_layer`.
