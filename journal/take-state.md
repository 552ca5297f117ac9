# The take's state

## The problem

Each recorder kept the command with the latest estimated time, and accepted a repeated one only if it was 1 s later. That is no order:
two recorders could each keep another command for good. The same register also held the commands that were given off the air.

## The order

| Option | Result |
| --- | --- |
| A counter and an id alone | Converges, but not to the latest command. Three old commands of a partitioned site would end a take that began later |
| Times, and the id within their errors | Not transitive, so three recorders can pass three commands in a circle |
| A hybrid logical clock | Needs every status to synchronize a further clock, and one wrong wall clock moves it for all |
| **A counter and an id; a recorder raises the counter of a command that is certainly later** | Chosen. "Certainly later" has no cycle, so the counters stop rising |

Only the last was built. Recorders assign the counter, because a page, a bridge or a user's program sends `{"take": …}` without knowing
the state. `TakeConvergenceTest` draws commands, restarts, partitions and off-air periods for 2 to 5 sites, with 300 seeds.

## Commands off the air

A private command is in a second register, which is never repeated. Ending a private take at `air on` would have been simpler. But every
site starts off the air, so `take start` before `air on` is an ordinary mistake, and it would have lost the rest of the rehearsal. The
take therefore continues. Its status is a message with the private mark, so that the studio can still see and stop it.

A recorder that has left the public take by a private command rejoins it only on evidence that another site is in a take. Rejoining at
every `air on` was tried first, and resumed a take that all its studios had stopped. While every other studio is off the air there is no
such evidence, so the recorder waits for the first of them to return.

## The stored state

A stored command's age spans a restart, and depends on the wall clock. Such a command can lose by its age, but wins only by its counter.
A machine that boots with an old time therefore cannot end the others' take with its stored stop, unless they have all lost their disks.

## Costs

A status has about 140 bytes more, and the recorder's track declares 32 kbit/s instead of 16.
