# Bug: a foot whose ankle is hidden is removed

- **Found by** the author of [the foreground extraction](../foreground-extraction.md) (a model).
- **Cause.** A surface within the sensor's noise of the floor is kept only if it adjoins a body in the image.
- **Open**, and not attempted. Keeping such surfaces near any body would also keep the floor's noise around every dancer.
- **Test.** `ForegroundTest.ExpectedFailureRemovesAFootWhoseAnkleIsHidden`.
