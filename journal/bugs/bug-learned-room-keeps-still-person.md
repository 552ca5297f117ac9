# Bug: `--learn-room` erases a person who stays in one place

- **Found by** the user trial and an independent tester (both models).
- **How it showed.** The recording `wave`, in which two people move only their arms, left loose forearms. A motionless
  person vanished without a warning.
- **Cause.** The room is the farthest surface that the images show, and she never uncovers it.
- **Fix.** `remove_persons` finds upright, free-standing shapes of a person's size in the room, and replaces them in the
  stored images with the room that is interpolated from both sides. Rooms that were stored earlier are read as before.
- **Cost.** An object of that shape is published, with a warning, unless the room is learned with the new `--no-persons`.
  Whatever the person hid in front of the interpolation is published too: on `wave`, a piece of the bed and of the door.
- **Open.** A person who lies down, leans on a wall, is at the image's border or is under 1 m high and motionless.
- **Test.** `learned_room_keeps_still_person`, `PersonRemoverTest`, and
  `test_an_object_of_a_persons_size_is_learned_only_with_no_persons` in tests/sdk/test_capture.py.

## Measurements

Foreground pixels of the middle learned image, without a calibration. The thresholds were chosen on these same recordings,
and the judgement of what a shape is was model-labelled.

| Recording | Shapes found | Before | After |
| --- | --- | --- | --- |
| `turn`, an upper body | 1 | 31,215 | 59,068 |
| `wave`, one standing and one sitting | 2 | 5,491 | 72,799 |
| `cello`, a seated player in one instant, 10 views | 1 in 9 views, none in the other | 0 | 5,013 to 13,228 in those 9 |
| `walk`, a crowded office with walkers | 0 | 75,372 | 75,372 |
| Its 16 images without a person | 0 | 0 | 0 |

## What failed

- Size alone took desks of the office for persons. The nearest one's points spread 0.54 times as far vertically as horizontally,
  against at least 1.1 for the persons above, so a shape must be upright.
- A span of 1.9 m, for outstretched arms, joined the sitting person to the wall beside him, which was then published.
- Updating the room whenever the camera sees behind it was rejected without a trial: it does not help somebody who never
  leaves, and would publish every door that was once opened.
