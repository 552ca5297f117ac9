# Walls followed the director who began to lead later

- **Found by** an independent tester (a model).
- **Cause:** each page ordered the directors by their first message to arrive. So pointing counted as leading, and a wall that was opened later could choose either.
- **Fix:** each message states for how long its director has led, and the earliest start counts.
- **Tests:** `pointing_director_takes_over_walls`, and `Browser.page_logic`.
