# The page sends a new token to a removed gateway, and forgets the other edges

- **Found by** two independent testers (models).
- **Symptom:** a browser that had opened the page before sent the site's new token to the URL of a revoked gateway. A spectator's reload
  beside a dead edge never reached the other one.
- **Cause:** the page stored the URL of each server that it had used, by index, and removed none.
- **Fix:** it stores the list that a server has sent last, with a hash of the token, and uses it only with that token. Lists of 0.5.0 have no
  hash, and are ignored.
- **Test:** `Browser.edge`, "a page remembers every edge".
