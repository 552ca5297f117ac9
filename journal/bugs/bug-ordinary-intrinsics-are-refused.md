# Directories with other libraries' keys or files are refused

- **Found by:** An independent tester (a model), who compared directories before and after those keys were added.
- **Symptom:** `calibration snapshot` refused intrinsics with OpenCV's 14 coefficients, with `null` or an object as the
  coefficients, or with `depth_units` of `"mm"` or 1000, and a second file `intrinsics_aligned_depth_to_color.json`. It
  also refused a floating-point array whose background is 1000 m and whose dancer covers under 1%, a PNG file with a
  damaged colour profile, and a directory with an unrelated WebP file. All of these were read before.
- **Cause:** The new keys accept only the values of our own. A name with both `depth` and `color` no longer counts as
  the colour camera's. The last three come from the test for millimetres, the decoder's strict mode and the new extension.
- **Fix:** Those forms of coefficients are read, and an unusable value of another library's key is reported as ignored.
  Intrinsics with a colour word come second, a constant far plane is no sign of millimetres, and a WebP file needs a colour
  word. The PNG file stays open, since FFmpeg's decoder fails on it.
- **Test:** `ordinary_intrinsics_are_refused` for the intrinsics, and `ImageDirectoryTest` for the images.
