# A cut JPEG decoded to wrong colours

- **Found by:** An independent tester (a model).
- **Symptom:** A cut or zeroed JPEG, or a depth unit of 0, decoded with success.
- **Cause:** libjpeg reports corrupt data as warnings, which were discarded. The unit was not checked.
- **Fix:** Both are errors. JPEG has no checksum, so damage that leaves a valid bit stream remains undetectable.
- **Test:** `RgbdTest.ACorruptJpegOrADepthUnitOfZeroIsAnError`.
