# Bug: intrinsics of another resolution give wrong points

- **Found by** an independent tester (a model).
- **How it showed.** With a phone's `rgb_intrinsics.txt`, a wall of 2.56 m became 0.34 m wide. Any file without a size
  was taken to fit the depths.
- **Cause.** The depth image's size was filled in without a check.
- **Fix.** Without a stated size, the principal point must be near the centre of the depth image. If it or the stated
  size fits the colour image instead, the lens is scaled, with a warning that names the assumption. Anything else is
  refused.
- **Cost.** Cropped images need a stated size.
- **Second fix.** 1280 by 800 still passed for 1280 by 720, because an Azure Kinect's true principal point is as far from
  the centre. One that is over 3.5% off is now also refused if it is within 2% of the centre of a common resolution. A true
  lens of that kind needs a stated size. An uncommon resolution within 14% in width and 24% in height still passes: the
  file has nothing else that tells.
- **Test.** `color_intrinsics_are_applied_to_depths`, `ImageDirectoryTest.RefusesTheLensOfASimilarResolutionButNotOneThatIsOffTheCenter` and
  `ImageDirectoryTest.ScalesTheLensOfRegisteredColorsAndRefusesThatOfAnotherResolution`.
