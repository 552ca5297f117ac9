# Bug: a foot whose ankle is hidden is removed

- **Found by** the author of [the foreground extraction](../foreground-extraction.md) (a model).
- **Cause.** A surface within the sensor's noise of the floor is kept only if it adjoins a body in the image.
- **Failed attempt.** Such a surface of 20 to 300 cm² was kept if it adjoined a nearer body, which may hide its leg. On the real
  recording `walk`, that added up to 702 pixels to each of 50 of 82 frames. In six pictures that a model judged, all patches but
  perhaps one were the room beside a shoulder, an arm or a head. The change was not kept.
- **Open.**
- **Test.** `ForegroundTest.ExpectedFailureRemovesAFootWhoseAnkleIsHidden`.
