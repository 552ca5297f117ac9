# A starting site is called down

Found by the fault search. In schedules 61000011 and 61001104, `site_down` stood for over 2 s after the viewer's own
gateways had restarted.

**Cause.** The viewer reported its site as down until a gateway stated a role, which the start barrier delays by up to
1.8 s.

**Fix.** The site is down only while no gateway answers.

**Test.** The regression schedule `starting_site_is_not_down`.
