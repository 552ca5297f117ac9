# Bug: ticket ids after a line's first comma are silently not revoked

- **Found by** an independent tester (a model), after the fix for quoted ids.
- **How it showed.** `revoked_tickets` had the lines `ID,ID` and `EMAIL,ID`. `bundle` and the installer exited with 0 and
  no warning, and the edge accepted two of the three tickets.
- **Cause.** `load_revoked_tickets` takes a line's first field, and ignores further fields without quotes.
- **Fix.** Every field of a line is revoked. Refusing such a line would stop an edge whose stored list has an id with a comma.
- **Cost.** Another column, such as a price, may equal a valid ticket's id, so `bundle` warns of the first such line.
- **Test.** `tests/regressions/access/further_ticket_ids_on_line_stay_valid.py`,
  `TicketGateTest.AnExportedIdIsRevokedOrItsLineIsRefused` and `EdgeBundlesTest.WarnsOfTheFirstRevokedTicketsLine*`.
