# Notices tested the stage's centre, and the ranker the dancer

- **Found by:** An independent tester (a model).
- **Symptom:** "mad is left out" appeared for a dancer outside the picture. In a close-up off the centre, "lon is off
  the air" vanished after 1.4 s.
- **Cause:** The page ignored the dancers' positions. Off the air these stop, the ranker assumes the stage's centre, and
  an unranked stream has no status.
- **Fix:** A studio is left out only if a dancer's torso is in view. A view of a studio's last positions widens its
  ranking cone to the stage's centre. Remembering the last refusal instead would outlast `air on`.
- **Test:** Browser.page_statements.
