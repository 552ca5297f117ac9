# A page that stalls answers a view change late

Found in the [runs on many machines](../where-the-time-goes.md): every late answer was in a process that had not been run for 52 ms or longer.

**Cause.** The viewer refused an unanswered view 42 ms before the limit of 500 ms, however long its stalls were.

**Fix.** A spectator's browser keeps twice its longest timer delay of the last 30 s as the margin, up to 150 ms. Meanwhile a view that needs
350 to 458 ms gets a `timeout` before it takes effect.

**What remains.** The first stall is not foreseen, and none of over 150 ms is covered for sure. No viewer can answer while it is not run.

**Test.** `BrowserClientTest.AnswersAViewEarlierForAWhileAfterAStall`.
