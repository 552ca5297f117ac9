# Bug: a new link in an open page's tab sent the new token to a revoked gateway

- **Found by** an independent tester (a model).
- **How it showed.** A wall's page stayed open while a gateway was revoked and the token replaced. The new link was entered in
  that tab, and the reload took 0.5 s. The revoked machine then got the new token, with which `air on` succeeded.
- **Cause.** The old page runs until the reload completes. It read the new token from the address, and stored its old list
  of servers under that token's hash.
- **Fix.** A page reads its token once.
- **Test.** `edge_test.ts`, "a page remembers every edge, and dials them only with the ticket with which it learned them".
