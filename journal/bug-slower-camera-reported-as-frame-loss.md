# A healthy slower camera is reported as a viewer's frame loss

Found by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A viewer's top rank is a camera of 5 or 7.5 fps in a space of 15 fps, and it gets every frame. The status has
the lasting warning `viewer_losing_frames`, with the remedy "check the viewer's Wi-Fi or cable". The alert rules select it.

**Likely cause.** `get_granted_quality` counts the stream fully unless the viewer's last report happened to list it as
`between_captures`, whereas the reported quality is a mean over all instants. `SiteMeter` calls the difference a loss.

**Not fixed.** Test: `slower_camera_reported_as_frame_loss`.
