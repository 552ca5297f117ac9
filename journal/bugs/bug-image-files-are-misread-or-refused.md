# Bug: ordinary image files are misread or refused

- **Found by** an independent tester (a model).
- **How it showed.** A 16-bit PPM file gave its low bytes as colours. A NumPy array in column order and depths named
  `aligned_depth_to_color` were refused.
- **Cause.** stb_image ignores a PPM file's byte order and maximum. The NumPy header had to match one pattern. The last
  of the words `depth` and `color` in a path decided an image's kind.
- **Fix.** FFmpeg's libavcodec replaces stb_image. OpenCV was rejected because Debian's build loads GDAL. The NumPy
  reader takes every version, byte order, memory order and number type of 16 to 64 bits. If a name has both words, the
  pixel format decides.
- **Cost.** `viewcast-capture` loads FFmpeg's libraries at its start.
- **Test.** `deep_ppm_colors_are_misread`, `column_major_npy_is_refused`, `aligned_depth_directory_is_taken_for_color`
  and `ImageDirectoryTest`, whose PNG files now need true checksums.
