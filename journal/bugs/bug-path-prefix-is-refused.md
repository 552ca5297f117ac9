# URLs with a proxy's path prefix were refused

- **Found by:** An independent tester (a model).
- **Symptom:** `http.site_urls` and `credential link` refused the URLs that the manual prescribes.
- **Cause:** Every URL was parsed as an origin.
- **Fix:** `parse_base_url` reads every URL of a listener, also for edges, `ticket`, `status` and `air`.
  `allowed_origins` still takes origins.
- **Test:** `path_prefix_is_refused_in_urls` and `BaseUrlTest`.
