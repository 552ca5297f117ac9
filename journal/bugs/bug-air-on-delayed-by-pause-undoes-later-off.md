# A delayed `on` undid a later `off`

Found by an independent tester (a model), also as `dashboard_on_delayed_by_pause_undoes_later_off`: an `on` that waited
at a paused gateway won.

**Cause.** The command's GET waited, so its ETag included the later `off`. The dashboard sent no `If-Match`.

**Fix.** The GET returns the age of the last `off`. Both clients give up if that is below the GET's duration, and then
send `If-Match`. A GET of under 100 ms is not checked, so that a slow response cannot refuse `air off && air on`.

**Tests.** `test_air.py`, `test_an_on_whose_first_request_is_delayed_*`; `dashboard_test.ts`, "an `on` names the state
that it read".
