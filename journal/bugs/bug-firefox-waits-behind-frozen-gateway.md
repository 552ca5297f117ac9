# Firefox waits behind a frozen gateway

- **Found by:** A developer (a model).
- **Symptom:** With a frozen gateway first in its URLs, Firefox connects to a healthy one at the same IP address after
  8.0 s instead of 0.1 s.
- **Cause:** Firefox opens one WebSocket to a host at a time, and the first attempt times out after 8 s
  (`gateway_socket.ts`).
- **Fix:** If two of the given URLs share a host name, the first attempts time out after 1.5 s. Firefox then connected
  after 1.5 s.
- **Test:** The case `firefox_waits_behind_frozen_gateway`.
- **Cost:** A slower handshake with such URLs is repeated once.
- **Remaining:** A script cannot see that two different names have one IP address.
  The expected failure is `firefox_waits_behind_other_host_name`.
