# The page showed no take while one was being recorded

- **Found by** an independent tester (a model), in a browser.
- **Symptom:** when its gateways failed, the button returned to **Record**, so a lost stop looked done. While her site was off the air,
  each press of a remote director started a take that she could not see.
- **Cause:** the page took expired statuses for "no take". A page outside the studio gets no status of an off-air recorder, which alone
  obeys its commands.
- **Fix:** the page keeps the last statuses, calls the state unknown, and shows a failed command until the take changes. It refuses a
  command whose result it could not observe.
- **Test:** web/tests/take_status_test.ts.
