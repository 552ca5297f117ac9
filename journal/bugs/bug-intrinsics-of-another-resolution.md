# Bug: intrinsics of another resolution give wrong points

- **Found by** an independent tester (a model).
- **How it showed.** With a phone's `rgb_intrinsics.txt`, a wall of 2.56 m became 0.34 m wide. Any file without a size
  was taken to fit the depths.
- **Cause.** The depth image's size was filled in without a check.
- **Fix.** Without a stated size, the principal point must be near the centre of the depth image. If it or the stated
  size fits the colour image instead, the lens is scaled, with a warning that names the assumption. Anything else is
  refused.
- **Cost.** Cropped images need a stated size. Resolutions that differ by under 14% in width and 24% in height, such as
  1280 by 720 and 1280 by 800, still pass: an Azure Kinect's true principal point is that far from the centre.
- **Test.** `color_intrinsics_are_applied_to_depths` and
  `ImageDirectoryTest.ScalesTheLensOfRegisteredColorsAndRefusesThatOfAnotherResolution`.
