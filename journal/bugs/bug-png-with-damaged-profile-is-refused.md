# Bug: a PNG file whose colour profile is damaged is refused

- **Found by** an independent tester (a model), as a regression of [the move to FFmpeg](bug-image-files-are-misread-or-refused.md).
- **Cause.** FFmpeg's decoder fails on any chunk that it cannot parse, although `capture` uses no metadata.
- **Fix.** Only the critical chunks reach the decoder. Damaged pixels are still refused.
- **Cost.** One more copy of each image file.
- **Test.** `ImageDirectoryTest.IgnoresTheDamagedMetadataOfAPngFileButNotItsDamagedPixels`.
