# The viewer page misled spectators

- **Found by:** An independent tester (a model).
- **Symptom:** A ticket for a stopped studio read "Connecting", and a valid one "No access" while the origin was down. A
  wall whose studio was absent showed another dancer. Spectators had a dead Dashboard link, an expiry in UTC without a
  warning, and tiny dancers on a phone. Details blamed the camera for a lost origin, with a stale figure.
- **Cause:** An empty layout counted as one that had not arrived, status 503 as a rejection, and a ticket as the site's
  token. The camera kept its initial pose without a stage.
- **Fix:** Each state has its own text. A temporary refusal is stated as the last answer, since it may be 30 s old. Such
  a wall faces away from all stages. An upright tour visits one stage at a time.
- **Test:** Browser.page_statements. The scripted test of status 503 expects the new text.
