# The air state was shown wrongly

Found by an independent tester (a model), also as `off_air_track_listed_available`. Another found that the dashboard
kept selected text and old confirmations, missed disconnected cameras, sound and short times on the air, and mixed two
gateways' flags.

**Cause.** Each view derived the state from partial data.

**Fix.** Outside subscribers get `off_air`. The status lists each camera whose state differs from the site's, and counts
returns to the air. A standby shows the active gateway's flags. Only a selected problem keeps its text, and a
confirmation disappears when the state changes.

**Tests.** `DataTrackServiceTest.OnlyAnOutsideSubscriber*`, `AirSwitchTest.TheStatusLists*`,
`SpaceStatus.ATimeOnTheAir*`, `SoundAlone*`, `AStandbyShows*`, `dashboard_test.ts`.
