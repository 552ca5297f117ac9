# Near dancers were see-through stripes in an exported video

- **Found by:** An independent tester (a model).
- **Symptom:** From the side, a surface fell apart into the columns of its depth image.
- **Cause:** Each point was a square of the mean pixel size. Neighbours on a slanted surface lie further apart than that
  in any other view.
- **Fix:** Each point has its own size, and more squares fill the line between neighbours that the page would join. The
  manual says how the video still differs from the page.
- **Test:** `PointRendererTest`.
