# Bug: with sync scope `site`, a faster camera displaces its site's other cameras

- **Found by** a developer (a model), in a sweep of playout's unit tests. It was not reproduced with real processes.
- **Trigger.** In a space of 15 fps, a site has an intra-coded camera of 30 fps, and one of 15 fps that joins later.
- **How it showed.** The camera of 15 fps got none of its 80 frames, although the other one captured with each of them.
- **Cause.** The site's phase followed the delivered frames. These were the faster camera's other frames, 33 ms away.
- **Fix.** A site's cameras with the ticks' rate set its phase, even if none of them fitted the instant. In 1,080 random
  sets with a camera of 30 fps, the lost frames fell from 432 to 0.
- **Causes at 20 to 25 fps.** A tick took the first frame from 0.6 of the camera's period before the site's phase, which
  was not always the nearest one. A rig camera that this displaced no longer counted for the phase, so it missed the
  next instant too. A site with only faster cameras followed its own frames, so at 25 fps it advanced by 80 ms in each
  tick, missed every sixth instant, and was refused with `no_frames`.
- **Fix.** A tick takes the frame nearest to the middle of all the site's rig cameras, if they fit one window. A site
  without any follows the other sites' cameras. In 400 random sets of 10 s for each rate:

  | Rate | The other cameras' lost frames | Refusals other than `between_captures` |
  | --- | --- | --- |
  | 25 fps | 27, now 0 | 1,279, now 0 |
  | 24 fps | 205, now 1 | 240, now 0 |
  | 20 fps | 460, now 236 | 718, now 236 |
  | 16 fps | 3,482, now 1,547 | 1,874, now 1,106 |

  Some single sets at 16 and 20 fps lose more frames of a rig camera than before.
- **Remaining.** If the faster camera's period plus the rig's spread and clock errors exceeds 66 ms, some ticks have no
  frame that fits the window with the whole rig. The set with the most weight is delivered. Only a second instant in
  such a tick could deliver the others; that was not tried.
- **Tests.** `SiteScopeTest.AFasterCameraContributesTheFrameThatFitsItsSitesOtherCamera` and
  `MixedRateSweepTest.WithSiteScope*`. `SiteScopeLossTest.ExpectedFailure*` shows the rest: 20 of 60 frames, 40 before.
