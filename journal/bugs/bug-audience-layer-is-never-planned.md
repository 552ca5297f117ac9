# A source left the audience's upper layers unplanned

- **Found by:** A developer (a model), by reading the planner for a known issue of 0.5.0: spectators lacked a top layer for 5 to 13 s on idle uplinks, with
  the cause `no_frames`.
- **Cause:** The planner refuses no request that has a step with a gain. `TreeSearch::add_edge_requests` left such requests unserved in two ways:
  - It shared the work budget of the viewers' search. If that had used the budget, no request for edges was reviewed.
  - It discarded the best step if that moved another site, and did not try the second best.
- **Fix:** The requests for edges have a budget of their own, and their search considers only the trees that move no site.
- **Cost:** A plan with refused requests for edges may take about a millisecond more.
- **Test:** `TreeSearchTest.ARequestForEdgesIsServed*`. The original run was not repeated, so these two causes and
  [a third](bug-top-layer-never-planned-above-auction-layer.md) match its symptom, but are not proved to be its cause.
