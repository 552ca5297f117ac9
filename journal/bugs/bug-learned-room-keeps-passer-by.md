# Bug: a person during `--learn-room` erases the dancers

- **Found by** an independent tester (a model).
- **How it showed.** After somebody had walked along the camera's axis, none of a dancer's 8,004 pixels was published. A
  take of people who only move their arms left loose forearms, without a warning.
- **Cause.** The 30 images spanned 1 s, and the room was each pixel's median.
- **Fix.** The images span 8 s, the room is the farthest surface that a sixth of them show, and the command reports
  motion. A person who never uncovers the room behind them is [another bug](bug-learned-room-keeps-still-person.md).
- **Test.** `FrameSamplerTest`, `APersonInMostLearnedImagesDoesNotBecomeBackground`, and
  `test_learning_a_room_reports_a_person_who_moves_on_the_spot` in tests/sdk/test_capture.py.
