# A viewer's `site_down` names no site

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** After the gateways of a viewer's own site had died, its refusals had an empty site name.
- **Cause:** A viewer learned names only from rankings, layouts and refusals, which need not name its own site.
- **Fix:** It takes that name from its credential, and a browser from the gateway's first message.
- **Test:** `ViewerCoreTest.NamesItsOwnSiteWithoutAMessageFromAGateway`.
