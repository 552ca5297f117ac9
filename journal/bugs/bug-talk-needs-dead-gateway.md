# Bug: Talk cannot be switched on after her gateway dies

- **Found by** an independent tester (a model).
- **How it showed.** The button dropped back with "Failed to load worklet module script". The take page likewise could
  not open another file.
- **Cause.** Each press, and each file, loaded its worker from the gateway that had served the page.
- **Fix.** The pages load these workers once, at their start. The offline copy also has the voice's. That copy alone
  would not do: it does not serve a page's first visit.
- **Test.** `web/tests/director_test.ts` and `web/tests/take_test.ts`.
