# Bug: stopped studio vanishes from ranking

- **Found by** an independent tester (a model). It is a regression of 50eaaee; 0.3.0 keeps the refusal.
- **Trigger.** A viewer's pose sees several studios with a ring of ten cameras each. The rig of one stops, or that
  studio goes off the air.
- **How it showed.** The ranking tries most of that studio's cameras in turn, and ends with none of them. No stream of
  the view then has the cause `camera_offline` or `off_air`, although docs/ranking.md promises that such a site keeps its
  rank. It showed with two studios and three streams, and with four studios and six streams.
- **Likely cause.** `list_candidates` in `coverage_ranker.cpp` needs every camera of the site to be known as offline.
  The viewer learns that only of streams that it has ranked, and it never ranks a camera on the far side while another
  studio's cameras add more.
- **Fix.** If the selection without offline streams has none of a site, that site's offline streams compete as usual.
- **Test.** `OfflineRankingTest.ASiteWhoseCamerasAreAllDeadKeepsItsRankAndItsRefusalInFrontOfAnother`, and
  `tests/known_issues/cases/stopped_studio_vanishes_from_ranking.py`. The author's first test had shown the bug, and its
  other site had been removed as irrelevant.
