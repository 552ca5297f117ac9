# Bug: the browser decodes malformed payloads

- **Found by** an independent tester (a model). 0.3.0 has it too.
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
- **Fix of the cut JPEG.** `createImageBitmap` reports no corrupt entropy data. So `checkJpeg` first steps through the
  Huffman codes of each scan, sequential or progressive, and requires that they end with the scan's last block.
- **Comparison with the native decoder,** on 1,000 generated JPEGs with 10 cuts and 10 bit flips each. Chromium and
  Firefox accept all 1,000, and reject all 9,841 cuts and 5,020 of the 5,118 flips that it rejects. The other 98 change
  scan parameters that a sequential JPEG does not use. The package also rejects 274 flips that libjpeg accepts, 271 of
  them for surplus bytes after a scan.
- **Cost.** In Chromium on a busy machine, 640 by 480 pixels in 34 kB took 20 to 25 ms instead of 21 to 22 ms, and their
  base layer 10 to 15 ms instead of 7 to 10 ms (medians of three alternating runs).
- **Limit.** As in the native decoder, damage that leaves a valid bit stream passes. Arithmetic coding is not checked.
- **Tests.** `web/tests/payload_test.ts`, and the case `browser_decodes_malformed_payload`.
