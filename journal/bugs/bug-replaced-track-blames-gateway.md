# Bug: replaced track blames gateway

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A second publisher replaces a track's first one. The gateway runs and answers throughout.
- **How it showed.** The test expected no blame on the gateway; got 'no gateway answers'.
- **Cause.** `track_api.cpp` ignores `is_replaced_`.
- **Fix.** The connection error says that the publisher was replaced, as a camera's does.
- **Test.** `test_a_replaced_publisher_says_so`.
