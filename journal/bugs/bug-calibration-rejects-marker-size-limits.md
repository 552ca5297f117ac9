# Bug: markers of the documented smallest and largest size are not found

- **Found by** an independent tester (a model).
- **How it showed.** With black squares of 0.1 m and of 1 m, `calibration snapshot` found no marker. With 0.11 and 0.9 m
  it found all.
- **Cause.** `is_square` requires all six measured lengths to be strictly within the documented range, without a margin
  for their errors.
- **Fix.** The range applies to the mean of the six lengths, with a margin of 15%.
- **Test.** `calibration_rejects_marker_size_limits`.
