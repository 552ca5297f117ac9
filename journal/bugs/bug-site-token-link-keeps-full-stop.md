# A link with a site's token was rejected at the end of a sentence

- **Found by** an independent tester (a model).
- **Cause:** a site's token may hold full stops, so the page kept the sentence's.
- **Fix:** the page drops full stops after 32 or more hexadecimal digits, which is the manual's form. Any other token stays ambiguous, and is read as it stands.
- **Tests:** `site_token_link_keeps_full_stop`, and `Browser.page_logic`.
