# Bug: the import lays a rig of portrait cameras on its side

- **Found by** an independent tester (a model).
- **How it showed.** A nerfstudio file with +Z up had five cameras in portrait on an arc, all 1 m high. The import
  exited with 0, and gave them heights from -1.17 to 3.17 m. It warned only that it used their mean up direction.
- **Cause.** `find_up_direction` takes rolled cameras as evidence that the format's up axis is wrong. No check rejects
  cameras below the floor.
- **Fix.** The format's axis stays if the cameras are in portrait or landscape around it, and their optical axes vary less
  along it than along their mean up direction. An estimated direction that puts a camera below the floor is an error.
- **Test.** `calibration_import_tips_portrait_rig`, and
  `CalibrationTest.PortraitCamerasKeepTheFormatsUpDirection`.
