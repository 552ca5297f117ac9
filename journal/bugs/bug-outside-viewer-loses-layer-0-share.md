# Bug: outside viewer loses layer 0 share

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **How it showed.** On an uplink that another site filled, one outside viewer got 190 to 239 of 300 frames of layer 0,
  well within its share.
- **Cause.** The [fix for sites](bug-outside-viewers-cost-other-site-frames.md) shed every frame of an outside viewer
  before any upper layer of a site.
- **Fix.** `ViewerForwarder` charges layer 0 for outside viewers to a bucket at their share's rate. Only upper layers
  and frames beyond that bucket give way first.
- **Cost.** Beside six outside viewers, a site got 297 to 300 of 300 frames at rank 4 in three runs.
- **Test.** `OutsideViewerTest.Layer0WithinTheShareOutlastsTheUpperLayersOfSites`.
