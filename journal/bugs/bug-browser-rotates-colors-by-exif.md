# Bug: the browser rotates colours by their EXIF orientation

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Promise.** A payload's colour is any JPEG in sRGB, and every decoder gives the same points.
- **Trigger.** The JPEG has an EXIF orientation. The project's encoder writes none.
- **How it showed.** A point that is white in the native decoder was black in Chromium.
- **Cause.** `createImageBitmap` in `decodeColors` applies the orientation, and libjpeg does not.
- **Fix.** The decoder zeroes the APP1 segments of its copy of the JPEG. It does the same with APP2, since libjpeg also
  ignores an ICC profile; that part has no test.
- **Test.** `browser_rotates_colors_by_exif`.
