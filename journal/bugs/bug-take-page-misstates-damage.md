# The take page misstated damage

- **Found by:** An independent tester (a model).
- **Symptom:** It advised a merge that cannot help a file without a whole chunk. At a damaged chunk it showed the
  library's CRC error, and still called the take complete.
- **Cause:** The verdict came only from the stored report, and one advice served every file.
- **Fix:** Damage that the page reaches replaces the verdict, is marked, and has a remedy. The page does not check the
  file in advance, which would read hundreds of gigabytes.
- **Test:** Browser.take_file.
