# Bug: the reported tree of a layer had a loop

- **Found by** the fault search: seed 77001091, 1 of 10,000 schedules. A developer (a model) traced it.
- **How it showed.** 435 ms after the crash of a source's only gateway, two sites each named the other as parent and as child
  of an inter-coded upper layer, for 15 ms.
- **Cause.** A site's status merges two trees: the grants of the auction, and the last plan of the source. The dead source's plan
  had the edge from s2 to s1. Meanwhile both sites had fallen back to the auction, in which s1 had granted the layer to s2.
  When s1 lost its own grant, its status filled the empty parent from the plan. The auction's levels were in order, and no frame
  of the layer existed, so nothing was forwarded in a circle.
- **Fix.** A site that still has children from the auction names its routed parent only while routed frames arrive. This changes
  the status, and no message. The checker is unchanged, and still reports such a cycle if frames do arrive over it.
- **Failed attempt.** Ignoring the plan of a silent source changed nothing. The likely reason is that a link that is not in use
  never counts as silent.
- **Test.** The schedule `plan_of_a_dead_source_closes_a_loop`.
