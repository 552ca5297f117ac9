# Outside viewers counted as inside

Found by an independent tester (a model), with `public_ipv4_viewer_counts_as_inside`,
`inside_ipv6_viewer_counts_as_outside` and `tunnel_viewer_inside_despite_local_networks`: a near guest at any public
IPv4 address, or behind a tunnel to loopback, watched an off-air studio. Another found
`empty_local_networks_means_default`.

**Cause.** The gateway's own entry of `site_gateways` was `::`, whose /64 holds all mapped IPv4. Loopback overrode
`local_networks`, and an empty list meant none.

**Fix.** `lan_addresses` holds every resolved address, and a subnet covers only its own family. `local_networks` is the
whole rule; without it guests are outside.

**Tests.** `AccessControlTest.AGatewaysSubnet*`, `AGuestIsOutside*`, `ReloadedLocalNetworks*`;
`GatewayFileTest.AnEmptyListOfLocalNetworks*`.
