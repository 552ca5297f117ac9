# Bug: a page's command that is confirmed just before a crash is lost

- **Found by** the author of the director's tracks, by reading.
- **How it showed.** The page stopped resending a music or take command that no subscriber would get.
- **Cause.** The gateway confirmed a command before it had sent it anywhere, and it held the only log.
- **Fix.** The response waits until each running sibling has acknowledged the command. The successor lists the ended epoch, and serves it.
- **Cost.** A confirmation takes up to 40 ms longer, and up to 1 s just after a sibling has crashed.
- **Limit.** A site's only running gateway has no sibling to wait for. It sends the command before it confirms.
- **Test.** `PageTracksTest.AConfirmedCommandSurvivesTheGatewaysCrash`.
