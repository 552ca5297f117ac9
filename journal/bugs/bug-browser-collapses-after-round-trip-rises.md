# Bug: browser collapses after its round trip rises

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **Trigger.** The round trip of a browser's link rises from 20 to 140 ms during a session. The link has no rate limit.
- **How it showed.** Of 150 frames of each of four streams, 64, 0, 0 and 0 arrived. The reason blamed the cameras. It
  lasts until the page reconnects; a session that starts at 140 ms gets every frame.
- **Likely cause.** `BrowserWindow` keeps the shortest round trip of the session, so `is_congested` never ends. The
  window is then below the bandwidth-delay product, and shrinks with the rate that it measures, to one frame per round
  trip.
- **Fix.** Two consecutive acknowledgments that cover no frame show an idle link. The round trip then becomes the shortest
  of the last 0.5 s. A window that is too small makes the link idle, so it corrects itself.
- **Rejected.** A plain windowed minimum would absorb the standing queue of a slow link. Fixed measurement intervals that
  end at an idle link needed two such moments, and lost 15 frames in the model instead of 6.
- **Test.** `BrowserOutbox.ARoundTripThatRisesKeepsEveryLayer`. Chromium got 150 of 150 frames of each stream.
- **Cost.** Frames are missing for up to 4 s after the change.
