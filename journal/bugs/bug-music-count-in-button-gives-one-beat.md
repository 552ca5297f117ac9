# Bug: a controller's button gives a count-in of one beat

- **Found by** an independent tester (a model).
- **How it showed.** 1.0 and then 0.0 on `/viewcast/music/count_in` started the music three beats early.
- **Cause.** The press was read as the number of beats.
- **Fix.** The numbers 1 and 0 are a button. The string `1`, which the command line sends, is one beat, and the string
  `0` is refused.
- **Test.** `MusicPlayerTest.AButtonCountsInOneBarAndTheString1OneBeat`.
