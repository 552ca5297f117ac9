# Bug: a healthy top rank of 12 fps is called unreachable

- **Found by** an independent tester (a model). It is open, and was not tried on 0.3.0.
- **Promise.** A slower camera is only `between_captures`, and lower ranks stand in only for a missing one.
- **Trigger.** A free-running camera of 12 fps ranks above another site's of 25 fps. There is no fault.
- **Expected and actual.** `viewer` should stay with the top rank. In 4 of 4 runs that rank was refused as `unreachable`,
  and the output had frames of the other camera. With a second camera of 30 fps it had none.
- **Cause.** Not yet known. It may be that of bug-stream-between-slower-ranks-called-unreachable.md.
- **Test.** The case `top_rank_of_12_fps_called_unreachable`.
