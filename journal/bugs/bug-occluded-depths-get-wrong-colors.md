# Bug: depths that a nearer dancer hides from the colour camera get her colours

- **Found by** an independent tester (a model).
- **How it showed.** With cameras 52 mm apart, 2,519 of a blue dancer's 8,244 points were red.
- **Cause.** Registration tested only the bounds of the colour image.
- **Fix.** `OcclusionMap` renders the readings around the foreground, including the room's, into a depth buffer in the
  colour camera's view. A point behind another by over one pixel of disparity is removed.
- **Cost.** A sensor with a baseline projects the foreground a second time, and loses up to one more pixel beside an
  occluder.
- **Test.** `occluded_depths_get_wrong_colors` and
  `ColorRegistrationTest.RemovesDepthsThatADancerOrTheRoomHidesFromTheColorCamera`.
