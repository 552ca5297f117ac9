# The take page's command exported another view

- **Found by:** An independent tester (a model).
- **Symptom:** It had no view during the tour, ignored the speed and muted tracks, and failed at its second use.
- **Cause:** It copied the address, which has no pose during the tour, and always wrote `video.mp4`.
- **Fix:** It has the camera's pose, the new options `--speed` and `--mute`, and an output name that depends on its
  options. Pressing on it ends the tour, so that it can be selected.
- **Test:** Browser.take_file, `ExportAudioTest.AMutedTrackIsLeftOut` and Sdk.exports.
