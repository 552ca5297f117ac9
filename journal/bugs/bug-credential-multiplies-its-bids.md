# One guest multiplied its bids

Found by a reviewer (a model), by reading. Each of up to 3,072 sessions of a credential bid as a viewer.

**Cause.** Demand was summed by session.

**Fix.** Beyond 4 sessions, a guest's bids for a stream merge. A credential without limits still bids for each session,
because a site's browsers and displays share one by design.

**Test.** `GuestBids.ManySessionsMultiplyOnlyAMembersBids`.
