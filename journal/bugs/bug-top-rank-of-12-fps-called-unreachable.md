# Bug: a healthy top rank of 12 fps is called unreachable

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Promise.** A slower camera is only `between_captures`, and lower ranks stand in only for a missing one.
- **Trigger.** A free-running camera of 12 fps ranks above another site's of 25 fps. There is no fault.
- **Expected and actual.** `viewer` should stay with the top rank. In 4 of 4 runs that rank was refused as `unreachable`,
  and the output had frames of the other camera. With a second camera of 30 fps it had none.
- **Cause.** Ticks follow the faster camera, whose selected exposures are 40 or 80 ms apart. When they moved later, a
  frame of the slower camera between the last tick and the next was dropped.
- **Fix.** A slower camera's window starts where the last tick ended.
- **Test.** `SlowerCameraTest.LosesNoFrameBetweenTicksThatFollowAnUnevenCamera`.
