# The dashboard's `off` failed while the page showed a sibling's figures

Found by an independent tester (a model). On a phone, the message was also below the screen.

**Cause.** The page read a sibling's status through a WebSocket, but sent commands only to the gateway that had served it.

**Fix.** An `off` goes to the gateway that answers, through a WebSocket if that is a sibling, and to the next one after 3 s. The result sticks to
the bottom of the screen. An `on` still needs the page's own gateway, and its message names the sibling's dashboard.

**Tests.** `dashboard_test.ts`: "takes the site off the air through the sibling" and "a command's result is in view on a phone".
