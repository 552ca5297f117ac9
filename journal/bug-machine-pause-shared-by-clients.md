# A pause that all of a site's processes share gives false verified times (open)

**Found by** a developer (a model), by reading, and then shown on real processes: the space clock is wrong by the pause until the
source corrects it.

**Cause.** The source and the local peers agree with the gateway's clock, and outvote the remote sessions, whose packet times are
those of opposite changes of a route's two directions.

**Not fixed, and not attempted.** Covering both explanations would refuse streams for good after such a route change. The gateway
would have to know which local peers share its machine.

**Test.** The expected failure `machine_pause_shared_by_clients`.
