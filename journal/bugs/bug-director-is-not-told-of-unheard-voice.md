# A director is not told that a studio cannot hear her

- **Found by** an independent tester (a model). **Open, without an attempt.**
- **Symptom:** with a round trip of 100 ms to her gateway, a studio 180 ms from it got none of her voice at the default deadline. That studio reads `unreachable`, and her page nothing.
- **Cause:** her delay and her clock error, which is half of her round trip, count against the deadline. No message carries a subscriber's refusal back to a page.
- **Test:** `director_is_not_told_of_unheard_voice`.
