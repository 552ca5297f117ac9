# A full source evicts a camera's only copy for another camera's second one (open)

- **Found by:** A developer (a model), while tracing the viewers of `flash_crowd` that never get their top rank.
- **Trigger:** The cut of generator seed 33 from [tail-viewers.md](../tail-viewers.md), simulated on 1454b830. The popular source's
  uplink carries 12 copies of its 10 cameras.
- **Symptom:** 16 viewers that turned to that source never got their top rank; 12 of them ranked the same camera. After 7.9 s,
  the source was left without any copy of a camera 8 times. At 11.13 s, the tree of camera 3 fell from 49 sites to 1, and had not
  returned at the end, 1.9 s later. The second copies that replaced its root mostly lasted under 0.3 s.
- **Cause,** from the timeline and by reading; the bids themselves were not logged. A root bids its subtree's values less the price
  of every relayed copy. On full relays little remains, above all once the switch values of its viewers have expired. One site whose
  viewers are still switching then outbids the root at the source. No bid counts the second or more that a tree needs to regrow.
  The camera of the 12 viewers changed its root several times, and its tree reached about 30 sites where the others reached 50.
- **Attempt, not kept:** In a large space, a source's granted first copy outranks further copies of its tracks, up to the gross value
  of its subtree. One run of each seed:

  | | Before | With the rule |
  | --- | --- | --- |
  | Seed 33: `view_quality` | 0.466 | 0.513 |
  | Seed 33: viewers that switched and never got their top rank | 16 | 0 |
  | Seed 33: `switch_ms` p99; `blank_ms` p99 | 4,656; 4,336 | 3,062; 4,224 |
  | `flash_crowd_leaves_viewers_blank`, seeds 1 to 7: `view_quality` | 0.414 | 0.402 |
  | The same: mean of the longest blanks | 2,252 ms | 2,576 ms |

  It helps the one run of 64 sites, and lengthens the blanks on six of seven seeds of 24 sites. Neither loses its long blanks. A run of
  64 sites takes over 4 minutes of CPU time, and no further seeds were run, so the rule's net effect is unknown.
- **The blanks** of over 3 s on seed 33 are mostly another matter: 21 of the 33 are at two sites whose downlinks are full, with 93 and
  32 viewers. [tail-viewers.md](../tail-viewers.md#what-stands-in-the-way) describes those.
- **Test:** The expected failure `flash_crowd_leaves_viewers_blank`, whose source evicts only copies too.
