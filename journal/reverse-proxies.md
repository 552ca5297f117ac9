# Reverse proxies

**Problem.** The listener took the socket's peer for the client. Behind nginx, a remote guest was inside
`site.local_networks` and got 90 frames in 6 s after `air off`. A proxy in front of the default loopback listener gave
everyone `air on` without a token.

**Options.**

1. Require a token on loopback too. It closes every kind of forwarder, but breaks `viewcast status`, Prometheus and
   `ssh -L` in every default installation, and does not tell who is inside.
2. Recognize forwarding headers only. It misses nginx's bare `proxy_pass`, which adds none.
3. Also count HTTP/1.0, which that bare directive uses in nginx 1.22, and every request from a listed proxy. Chosen.

A proxy with HTTP/1.1 and no header remains indistinguishable from a local client; docs/proxies.md states that limit.

**Details.** A proxy passes on the address headers that it does not set, so a fixed order of precedence would let a client
choose its address behind some proxy. All headers must agree instead. An unknown client gets the address `100::` and not
`::`, because `local_networks = []` is stored as `::/128`.

**Tests.** `ForwardedRequestTest.*`, and `Sdk.proxies`, which runs the manual's configurations with nginx and Caddy.
