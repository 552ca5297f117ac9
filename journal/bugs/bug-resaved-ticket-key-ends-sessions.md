# Saving the shop's public key with other line ends ended every spectator's session

Found by an independent tester (a model). At the next reload, valid tickets got `not_permitted` and a gap of 1.2 to 2.8 s.

**Cause.** A key was identified by the text of its file.

**Fix.** `load_public_ticket_key` writes the parsed key in one encoding, which the edge and the bundles use.

**Test.** `TicketGateTest.AKeyHasOneTextInEveryEncoding`.
