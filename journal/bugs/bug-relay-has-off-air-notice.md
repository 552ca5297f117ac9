# A relay without edges had the notice that it is off the air

- **Found by** the user trial (a model).
- **Cause:** Every site starts off the air, and a gateway could not tell a relay from a studio whose publishers have not connected.
- **Fix:** `bundle` lists the sites without a camera or track in each gateway's file. Such a site reports `is_relay`, and has the
  notice only while a publisher is connected, or after an `air off`. A hand-written file has no such list, and keeps the notice.
- **Cost:** Two bytes in a relay's status report.
- **Test:** `ListedMembers.ARelayOfTheSpaceFileHasNoNoticeOfStartingOffTheAir`.
