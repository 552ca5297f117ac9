# Bug: a TIFF file with JPEG compression gives black colours

- **Found by** an independent tester (a model).
- **Cause.** FFmpeg's TIFF decoder takes JPEG data only in DNG files. For others it returns a blank image and no error.
- **Fix.** Such a file is refused, with the advice to convert it.
- **Test.** `ImageDirectoryTest.RefusesATiffFileWithJpegCompression`.
