# Bug: the stage is ignored if a ranking spells the site in another letter case

- **Found by** an independent tester (a model).
- **How it showed.** A viewer ranked `nyc/0` of the site `NYC`. The dancer appeared 6 m from her position, without an
  error.
- **Cause.** A frame has the ranking's spelling, and the layout the site's. The C header, Python, C# and the browser
  example compared them exactly.
- **Fix.** All four ignore letter case. The C function is inline, so a C program needs a rebuild for it.
- **Test.** `stage_ignored_for_other_letter_case` and `FollowLayoutTest`.
