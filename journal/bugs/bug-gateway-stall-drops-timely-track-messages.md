# Bug: gateway stall drops timely track messages

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A site's only gateway stalls 5 times for 200 ms. The link takes 20 ms, and the deadline is 300 ms.
- **How it showed.** The test expected no lost message; got 25.
- **Cause.** `data_sender.cpp` applies the standby's 100 ms retention also on the serving gateway, before it
  sends, and `receive_time` is the kernel's timestamp.
- **Fix.** A serving gateway sends every packet that is within its deadline. The retention time applies only to a
  standby.
- **Test.** `DataTracksTest.LosesNothingInAStallOfTheOnlyGatewayWithinTheDeadline`.
