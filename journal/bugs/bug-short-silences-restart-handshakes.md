# Each short silence of a busy edge starts and aborts a handshake with another

Found by a developer (a model), with 2,800 spectators on two busy edges: they dialed 5,400 times in 6 s without a fault, and aborted most attempts.

**Cause.** A browser without a standby dials after 320 ms of silence, and closed that connection as soon as its edge sent again.

**Fix.** Such a connection is a trial. It replaces the edge if that is still silent at its hello, and otherwise becomes the standby.

**Test.** `ServerDialer.ShortSilencesOfItsEdgeDoNotRestartTheHandshakeWithAnother`, which had 7 connections instead of 2.
