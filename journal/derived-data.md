# Derived data keeps the privacy of its input

A gateway judges a message by its capture time and its site. Five publishers broke `air off` by giving a new time to data
that came from an older input, or by mixing in a camera that was off the air.

## The rule

Where the input's time can be the capture time, it is: the OSC bridge uses the kernel's time of arrival, and a page the
time of the press. The gateway's check then covers a publisher whose air state is stale.

Three messages need a later time, or depend on a camera: a timed take command, the music's error and the dancers'
positions. Their publishers call `poll_input_privacy`, which asks a gateway for the air state before it answers. That
costs one round trip in the studio, and a field `query_number` in the `AirReport`.

## Rejected options

| Option | Why not |
| --- | --- |
| Use the publisher's own copy of the state | After a pause or a cut, the program runs before the copy learns of a missed `off` and `on` |
| State the input's age as the capture time's error | The error has a limit of 10 s, counts against the deadline, and blurs the order of take commands |
| Judge a timed command when it is due | The copy knows only the last `on`. A command that was scheduled on the air, before a break, would stay inside |
| Date a cue by the time when the socket was last empty | Cues of up to 100 ms after `air on` would be private. That time only bounds the kernel's |
| Publish private and public dancers while one camera is off the air | Inside subscribers would get two versions of each instant, and outside recordings a `withheld` gap for every other message |

## The audit

| Publisher | Result |
| --- | --- |
| `camera`, `audio send`, the frames of `capture` | They state the exposure's time, or an interval that contains it |
| The dancers of `capture`, `osc`, `music serve`, a page's commands, `take recorder` | Leaked, and are fixed |
| `take start` and `take stop` | Leaked while they waited for a gateway, and are fixed. They call `poll_input_privacy` too |
| The director's pointer and view, and the music's piece and position | They are present state, which the studio shows on the air, so they are not hidden |
| `replay` | It publishes the file that its operator names, and a recording has no private marks |
