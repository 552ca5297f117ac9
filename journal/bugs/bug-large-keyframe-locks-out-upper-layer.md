# An outdated key-frame size keeps a layer refused

Found by an independent tester (a model). After a few oversized key frames (`large_keyframe_locks_out_upper_layer`), or
a still scene (`still_scene_locks_out_upper_layer`), a site never got the main layer again.
`KeyFramesShrinkToFitALongLink` failed for this reason on 11 of 30 seeds.

**Cause.** Only a key frame updates the predicted size, and none was requested for a refused site. A capped key frame
was also ignored if the rate changed with it.

**Fix.** The source requests a key frame after 1, 2, 4 and then every 8 s while that size alone keeps a site refused. A
capped key frame counts at either rate. The test now passes on all 30 seeds.

**Cost.** One further key frame every 8 s for a track whose key frames really are too large for a requesting site.

**Test.** `SeededEncoderAdviceTest.KeyFramesShrinkToFitALongLink`,
`TrackMeterTest.ACappedKeyFrameCountsAlsoIfTheRateChangesAfterIt`.

`AKeyFrameThatBarelyFitsTheDeadlineIsAdmitted` required every frame although its key frames have 283 to 346 kB. One of
334 kB arrives in time and one of 336 kB does not, so it passed only if none of three draws was that large. It now
requires every frame without size jitter, and with jitter every frame whose key frame can arrive. On other seeds the
planner can still admit ranks 2 and 3 in place of rank 1, which is open.

The first fix asked all cameras at once. A second tester showed that this cost another site up to 84% of a main layer
(`keyframe_probes_break_other_site`). Probes now go to one camera at a time, and only if the forecast makes no frame
late, so a busy source may not probe. `SourceRoutingTest.ASiteThatIsRefusedForItsKeyFramesCostsAnotherNoFrame` shows it.
