# A running site is `site_down` (open)

- **Found by:** The fault search.
- **Symptom:** A site without a time source restarts as its round trip grows. Its stream returns after 5.6 s instead of
  0.3 s.
- **Cause:** The site takes the longer round trip for a queue, and defers the session for up to 5 s.
- **Fix:** None. takeover-sequences.md and peer-clock.md have the attempts.
- **Expected failure:** `restarted_site_called_down` in `tests/known_issues`.
