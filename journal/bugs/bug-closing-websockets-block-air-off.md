# Other clients blocked `air off`

Found by an independent tester (a model), also as `polling_client_blocks_air_off`.

**Cause.** A closing WebSocket held an irreplaceable slot for 10 s, and all requests of an address shared one rate
limit.

**Fix.** A closing WebSocket can be replaced. Requests without the token, with it, and commands are counted apart.

**Tests.** `HttpServerTest.ClosingWebSocketsExcludeNoOne`, `AccessPolicy.PollingDoesNotUseUp*`.
