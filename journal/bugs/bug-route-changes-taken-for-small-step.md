# Opposite route changes were taken for a small clock step

**Found by** the fault search (schedule 63001889), as a regression against 0.3.0, which follows no steps. Without a time source, one
direction fell by 18 ms and the other rose by 19 ms. When the first had changed back, instants spanned 17 ms and claimed 14 ms.

**Cause.** The session followed the step, which most sites (the only other one) corroborated. The route then had the promised asymmetry
again, but an offset error of 19 ms. Its apparent asymmetry was below the 21 ms from which a healed route is covered.

**Fix.** For 5 minutes after a step of up to 21 ms, the error includes half of any asymmetry that opposes the step. New sessions do not
inherit such an offset. Of 120 simulated runs with such changes, 61 had false claims, in up to hundreds of instants, and 7 still have up to 9.

**Failed attempt.** Disputing every small step that no client has seen left the error in the sessions that inherited the offset.

**Cost.** After a true pause of up to 21 ms without a time source, a one-way queue adds up to that much error for 5 minutes.

**Open.** A longer delay counts only after four packets, which take an idle session up to 4 s.

**Tests.** The schedule `opposite_route_changes_taken_for_a_step`. `false_step_is_covered_late` in `tests/known_issues` shows the open part.
