# Bug: a director cannot hear Talk from her own site

- **Found by** an independent tester (a model).
- **How it showed.** Another page of her link's site pressed Talk, and her page had no such track.
- **Cause.** A director's page always took its site's `page-voice` for its own voice.
- **Fix.** It does so only while it talks.
- **Test.** `web/tests/director_test.ts`.
