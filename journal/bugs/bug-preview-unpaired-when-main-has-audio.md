# A preview never paired with a main input that had sound

- **Found by:** An independent tester (a model).
- **Symptom:** No frame had both layers.
- **Cause:** The muxer shifts the pictures by the delay of the audio encoder, 23 ms for AAC.
- **Fix:** That delay is subtracted from a first timestamp of up to 65 ms, and from all later ones.
- **Test:** `PreviewPairerTest.PairsAnInputWhoseSoundHasShiftedItsTimestamps`.
