# Bug: a stalled OSC bridge sends off-air cues to the other studios

- **Found by** an independent tester (a model).
- **How it showed.** A bridge was paused off the air, and resumed after `air on`. Up to 100 of the 100 cues that had
  waited in its socket left another site's bridge.
- **Cause.** A cue's capture time was that of the read.
- **Fix.** It is the kernel's time of arrival, for the music player's commands too. A step of the wall clock can only
  make that time earlier.
- **Tests.** `OscSocketTest.DatesADatagramByItsArrivalAndNotByItsRead`, `privacy/no_publisher_leaks_off_air_input`.
