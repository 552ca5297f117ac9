# Bug: a full edge redirects the link to a dead edge

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** With one of three edges dead, 20 of 40 loads ended at a refused connection.
- **Cause.** The redirection went round `site_urls`.
- **Fix.** It goes only to an edge whose UDP session has had a packet within 500 ms, and that does not drain. Otherwise the edge serves
  the page. Probing the others' `/healthz` was rejected: it needs trusted certificates, outgoing TCP and a thread, and notices a death later.
- **Tests.** `RedirectTargets.*`, and "a full edge fails its health check" in `web/tests/edge_test.ts`, which had expected the
  redirection to a killed edge.
