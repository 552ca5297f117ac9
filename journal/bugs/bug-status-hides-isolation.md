# The status did not show that outside viewers are refused

- **Found by:** A developer (a model), by reading.
- **Symptom:** An isolated gateway sent outside viewers nothing, and its dashboard and status had no problem that said so.
- **Cause:** Only `air show` and the log read `AirSwitch::refuses_outside_viewers`.
- **Fix:** The warning `outside_viewers_refused`. It is local, since such a gateway reaches no other.
- **Test:** `SpaceStatus.RefusingOutsideViewersIsAProblemUnlessTheSiteIsOffTheAir`.
