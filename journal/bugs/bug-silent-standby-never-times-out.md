# A silent connection to an edge never timed out

Found in a code review (a model). A client that only answered pings kept its slot, which no newcomer could take.

**Cause.** An edge's new session is a standby, and only the poll of listed sessions applied the timeout.

**Fix.** A standby's timer ends it after 30 s without an opening, or without an acknowledgment.

**Test.** `LastHopStandby.EndsAfter30SecondsWithoutAnOpeningOrAnAcknowledgment`.
