# Bug: the browser misplaces the points of a rounded pose

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Trigger.** A camera's quaternion is rounded, as in 0, 0.7, 0, 0.7. The encoder accepts a length within 2% of 1.
- **How it showed.** In Chromium and Firefox, points at a depth of 2 m were up to 13 cm from the native decoder's.
- **Cause.** `PayloadDecoder::unproject_pixels` normalizes the quaternion, and `unprojectPixels` does not.
- **Fix.** The rotation divides by the quaternion's squared length.
- **Test.** `browser_misplaces_rounded_pose`.
