# Bug: a piece that does not fit the memory ends the player

- **Found by** an independent tester (a model).
- **How it showed.** With 1.2 GB of address space, loading two hours ended the player with `std::bad_alloc`.
- **Cause.** Only `InputError` was caught.
- **Fix.** The failed allocation is a refusal. A system that overcommits its memory can still kill the player instead.
- **Test.** `MusicPlayerTest.APieceThatDoesNotFitTheMemoryIsRefused`.
