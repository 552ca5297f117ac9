# When a browser retries, and when it moves

## Retries

A refusal costs an edge a TLS handshake, about 0.7 ms of CPU time. The browser cannot know how many others wait.

| Option | Result |
| --- | --- |
| A constant 2 s (before) | 3,000 refused browsers take a core |
| The browser doubles its delay | Not built. A limit that suits 10,000 waiting browsers keeps a single one out for 20 s after room appears, and the load still grows with the crowd |
| The refused connection stays open, and the edge calls it | Not built. It needs no handshake, but the connection table would grow with the crowd, and not with `max_viewers` |
| The server states the delay (chosen) | A few refused browsers retry every 2 s. A crowd returns at 100 a second for each thread, up to 2,000 browsers a thread, and fills free room at that rate |

The cost is that the last of a large crowd enters up to 30 s after room for all has appeared at the same edge.
