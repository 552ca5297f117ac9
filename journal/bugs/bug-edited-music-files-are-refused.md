# Bug: edited music files are refused

- **Found by** an independent tester (a model).
- **How it showed.** Ogg with a cover, Opus and FLAC that were cut without encoding, joined MP3 files and an unfinished
  WAV file were all refused.
- **Cause.** libsndfile handles only the plain form of each format, and the player patched it with libmpg123 and libogg.
- **Fix.** FFmpeg's libraries replace all three. One rule covers damage: a hole between two runs of sound is refused,
  whether a decoder's error or the timestamps show it. `music serve` is the program `viewcast-music`, so that gateways
  do not load these libraries.
- **Cost.** The package `viewcast` depends on libavformat, also on a gateway.
- **Test.** `edited_music_files_are_refused` and `damaged_music_files_are_refused`. `test_music.py` now expects M4A and
  chained Ogg to load whole.
