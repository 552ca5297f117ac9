# A take command from off the air left the studio if it waited for its gateway

Found by an independent tester (a model). `viewcast take start secret` was given off the air while its gateway did not
answer, and connected after an `air on`. A subscriber at another site got the command and its label. `take stop` shares
that code.

**Cause.** The command was dated when it was published, which can be many seconds after it was given.

**Fix.** The command asks a gateway whether the site has been on the air since 0.1 s after its start, and is private
otherwise. That costs one round trip in the studio. Without the 0.1 s, a command that directly follows `air on` could
count as private, because a new publisher learns the time of the `on` late.

**Test.** `test_air.py`, `test_a_take_command_that_waits_for_its_gateway_across_an_on_stays_inside`.
