# A relayed site with coarse references loses frames to late repairs

Found by a developer (a model). With 0.5% packet loss, a viewer lost about 4% of the frames of a site that only a
relay's packets prove.

**Cause.** A site without a session got the median margin of the direct links, half of its real clock error. Senders
therefore relied on retransmissions that came after the viewer's deadline.

**Fix.** That margin covers the relayed bounds. The test failed on 13 of 30 seeds, and now on none.

**Test.** `TimeTest.PacketsOfARelayProveASiteWithoutADirectLink`, now on four seeds.
