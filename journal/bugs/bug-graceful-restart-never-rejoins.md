# A site never rejoins after SIGTERM

Found by an independent tester (a model). A restarted site whose only configured peer had stopped stayed outside the
space.

**Cause.** Nobody dialed a site that had announced its departure.

**Fix.** Such a site is dialed like one that crashed. Its silence is not reported as a problem.

**Cost.** Each address of a stopped site gets about two Hellos of 400 bytes a second from each gateway that plans a link
to it.

**Test.** `PartialCutTest.SiteRejoinsAfterAGracefulRestartWithoutItsConfiguredPeer`.
