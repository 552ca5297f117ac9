# `plan` refuses a space with a camera index above 255

- **Found by:** An independent tester (a model).
- **Symptom:** A site's only camera had the index 301. After recording, `plan` exited with 2: "sites[0].camera_count is
  302, expected a number from 0 to 256".
- **Cause:** `add_site` in `recorded_scenario.cpp` takes the highest index for the count. Gateways accept indexes up to
  65,535.
- **Fix:** The cameras of a site with such an index are numbered from 0, also in the rankings and layer limits, with a
  warning. A scenario still holds at most 256 cameras for each site.
- **Test:** `plan_refuses_high_camera_index` and `SpaceRecording.RenumbersCamerasWhoseIndexesExceedThoseOfAScenario`.
