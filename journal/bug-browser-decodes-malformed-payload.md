# Bug: the browser decodes malformed payloads

- **Found by** an independent tester (a model). 0.3.0 has it too. The cut JPEG is open.
- **Promise.** `decodePointCloud` rejects bytes that are not a valid depth-plus-colour payload.
- **Trigger.** A payload has a cut JPEG, a depth unit of 0, a zero quaternion or a negative focal length.
- **How it showed.** The native decoder rejects all four. Chromium returned 4,096 points for three, and an empty cloud
  for the depth unit. Firefox accepted such payloads too.
- **Cause.** The [fix of the native decoder](bug-rgbd-malformed-color-is-accepted.md) and `check_calibration` have no
  counterpart in `web/sdk/src/payload_format.ts`. Browsers decode a cut JPEG without an error.
- **Also.** After valid payloads of 20,000 by 2 and 2 by 20,000 pixels, every later cloud was
  black in Chromium. The shared canvas of `point_cloud.ts` only grows, and evidently exceeded the browser's limit.
- **Fix.** The package checks the calibration as the native decoder does, and the canvas shrinks before it exceeds four
  times the largest image.
- **Not fixed.** `createImageBitmap` reports no corrupt entropy data. Only a second JPEG decoder in the package, or a
  second decoding of each frame, would find it; neither was built. A truncated payload is rejected by its section sizes,
  so this takes an encoder that writes a cut JPEG.
- **Tests.** `web/tests/payload_test.ts`. `tests/known_issues/cases/browser_decodes_malformed_payload.py` shows the cut
  JPEG.
