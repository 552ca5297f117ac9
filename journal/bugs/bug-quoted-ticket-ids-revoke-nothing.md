# Quoted ids in `revoked_tickets` revoked nothing

Found by an independent tester (a model). Lines as `jq .jti` or a CSV export write them were accepted, and the tickets admitted.

**Cause.** Quotes and commas are valid in an id, so the line was taken as another id.

**Fix.** A line revokes both its literal text and its first field without quotes. A line with further quotes, such as a JSON
object, is refused with its number, because the id could be in any field.

**Test.** `TicketGateTest.AnExportedIdIsRevokedOrItsLineIsRefused`.
