# `air off` exited with 0 although a replaced gateway was known

A known issue: the old process, cut off, still served guests, and the command only printed a reminder.

**Cause.** The command needed only the sources that the old process had deposited with its peers.

**Fix.** It needs the replaced process itself, until that is known or stated to be stopped. See [the design](../replaced-gateways.md).

**Tests.** `ContactTest.AnOffNeedsAReplacedProcessUntilTheOperatorStatesThatItIsStopped` and the two after it; `test_air.py`,
`test_an_off_needs_a_replaced_process_until_the_operator_states_that_it_is_stopped`.
