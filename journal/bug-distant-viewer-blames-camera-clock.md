# Bug: distant viewer blames camera clock

- **Found by** an independent tester (a model), on 0.4.0. 0.3.0 has it too.
- **Trigger.** A native viewer is 130 ms from its gateway, and ranks a stream of a site 50 ms from that gateway. Both
  sites have references of 1 ms.
- **How it showed.** The frames arrived after about 180 ms of a 300 ms deadline, and none was delivered. The refusal said
  "the capture times of b are uncertain by 132 ms; it needs a better time reference". No reference at b would help.
- **Likely cause.** A viewer knows its gateway's clock only to the one-way delay, so the last hop counts twice against
  the deadline, which the manual does not say. `StatusReporter::diagnose_delay` attributes the whole error to the
  stream's site.
- **Fix.** Not fixed.
- **Test.** `distant_viewer_blames_camera_clock`.
