# Two of three gateways raise the term without end

Found by an independent tester (a model). When two of a site's three gateways lost each other, the term rose 480 times a
second, and no view change took effect (`three_gateways_one_cut_pair`, `three_gateways_endless_term_race`).

**Cause.** An active gateway renewed its claim above any term that it heard of. The third gateway passed each rival's
term to the other.

**Fix.** A gateway renews only above a term that its holder stated itself, or that another site has lost. The cut then
behaves as it does with two gateways.

**Test.** `PartialCutTest.TermSettlesWhenTwoOfThreeGatewaysLoseEachOther`.
