# Bug: with sync scope `site`, a faster camera displaces its site's other cameras

- **Found by** a developer (a model), in a sweep of playout's unit tests. It was not reproduced with real processes.
- **Trigger.** In a space of 15 fps, a site has an intra-coded camera of 30 fps, and one of 15 fps that joins later.
- **How it showed.** The camera of 15 fps got none of its 80 frames, although the other one captured with each of them.
- **Cause.** The site's phase followed the delivered frames. These were the faster camera's other frames, 33 ms away.
- **Fix.** A site's cameras with the ticks' rate set its phase, even if none of them fitted the instant. In 1,080 random
  sets with a camera of 30 fps, the lost frames fell from 432 to 0.
- **Remaining.** With a camera of 25 fps, the others still lose 321 of 231,669 frames (330 before), and with one of
  20 fps 1,501 (3,499 before). The camera of 25 fps is at times refused with `no_frames`. The cause was not examined.
- **Test.** `SiteScopeTest.AFasterCameraContributesTheFrameThatFitsItsSitesOtherCamera`.
