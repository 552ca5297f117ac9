# Refused spectators are told `unreachable` or `site_down`

Found by an independent tester (a model). Spectators whom an edge refused for its uplink or at `max_viewers` read `no_frames`. At an
overloaded edge, they read `site_down` 47,101 times.

**Cause.** Only a refusal for CPU time had a reason, and the viewer forgot every refusal after 4 s, even while its next attempt waited.

**Fix.** The dialer keeps each server's refusal until the next attempt there has ended. Every refusal of a full server has the
reason `bandwidth`. It replaces the statuses of an edge that has stopped responding, which before stood for 1 s.
No cause describes `max_viewers`, so that refusal has none.

**Cost.** An overloaded edge answers retries last, so a refusal also outlasts one timeout. If the refusing edge then loses power, its reason
stands for about 20 s instead of 4 s, and for up to 30 s longer in a large crowd. The browser cannot tell sooner without the handshakes that it must save.

**Test.** `RefusedBrowserTest`. `BrowserClientTest.TheRefusalOfAnEdgeThatHasSinceFailedEndsAfterTwoTimeouts` bounds the cost.
