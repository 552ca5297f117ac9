# Bug: false camera warnings after sibling cut

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A site's two gateways lose each other. Both still reach the cameras and the other site, and all frames
  arrive.
- **How it showed.** The test expected no camera_offline at any of the four gateways; got [0, 3, 0, 0].
- **Cause,** by reading. Probably `space_status.cpp` and `site_diagnosis.cpp` judge the site by the active gateway that
  no client follows.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/false_camera_warnings_after_sibling_cut.py`, an expected failure.
