# Bug: stale nat entry blocks reconnection

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A dial-out-only site's router restarts, and forwards for 2 s before its NAT rule is loaded, which leaves
  untranslated flows.
- **How it showed.** The test expected frames within 60 s of the router's restart; got {'gateway': 0, 'outside viewer':
  0}; doctor: ['ok path to 10.1.0.10:7400: gateway a/0, round trip 2.4 ms, MTU at least 1500 bytes'].
- **Cause.** Hellos leave from one port every 0.5 s without end (`dialer.cpp`), which renews the bad entry.
  `doctor` uses a new port.
- **Fix.** An unanswered Hello is repeated every 4 s from a fallback socket with a new port. A session that starts there
  stays there.
- **Cost.** A few more sockets while a peer is down.
- **Test.** `PathFailureTest.AStaleMappingIsAvoidedFromAnotherPort` and
  `UdpHostTest.EachFallbackSocketExchangesDatagramsFromANewPort`.
- **Windows.** `AsioUdpHost` at first had no fallback socket. With one, the Windows viewer reconnected under Wine. The
  test is `AsioUdpHostTest.EachFallbackSocketExchangesDatagramsFromANewPort`.
