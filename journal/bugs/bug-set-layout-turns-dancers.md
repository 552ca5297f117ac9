# Bug: `set_layout(get_layout())` turns a studio's dancers

- **Found by** an independent tester (a model).
- **How it showed.** With `stage_yaw_deg = 180`, the payload's camera was then 5 m from the layout's.
- **Cause.** `viewcast_site_layout` had no yaw, so `set_layout` reset it while the cameras stayed turned.
- **Fix.** The struct ends with `stage_yaw_radians`, which the bindings pass. For a program with the earlier struct,
  each site keeps the yaw with which `get_layout` last returned it, also after it was hidden for a while.
- **Test.** `set_layout_turns_dancers`, `FollowLayoutTest`, and `test_abi.py` for the earlier struct.
