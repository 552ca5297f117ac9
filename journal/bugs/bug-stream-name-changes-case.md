# Bug: stream name changes case

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Site names ignore case. A viewer ranks A/0 of the site a, and the camera stops.
- **How it showed.** The test expected one name; got ['A/0', 'a/0'].
- **Cause,** by reading. `ranking_source.cpp` lets the names of a ViewStatus (`viewer_core.cpp`) overwrite those of the
  application.
- **Fix.** A stream keeps the spelling of the application's ranking. A pose ranks in the layout's spelling. `record`
  still writes the layout's, by which `replay` finds credentials.
- **Test.** `ViewerCoreTest.NamesAStreamAsTheRankingSpellsIt`.
