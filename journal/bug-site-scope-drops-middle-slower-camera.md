# Bug: sync scope `site` drops the middle one of a site's three slower cameras

- **Found by** an independent tester (a model). It is open. 0.3.0 has it too, and it returned when slower cameras
  [set their site's phase again](bug-site-scope-refuses-second-slower-camera.md).
- **Promise.** Lower ranks do not displace higher ones, and `record` omits only frames that miss their deadline.
- **Trigger.** Three cameras of 7.5 fps at one site capture at 0, 22 and 45 ms, beside another site's camera of 15 fps.
  Two such cameras suffice if they capture 33 or 100 ms apart, within 1 ms.
- **How it showed.** The middle camera has 1 of its 112 frames, although it outranks the other two, which have all. It is
  refused with "no frames from the camera". The build before that fix records all frames at these phases, and loses a
  lower rank at others.
- **Likely cause.** The site's window is centred on its last frame. After the frame at 45 ms, the window that holds the
  next 0 ms ends at 12 ms. After that frame, `Synchronizer::get_window_start` starts the next one at 27 ms.
- **Test.** The expected failure `site_scope_drops_middle_slower_camera`.
