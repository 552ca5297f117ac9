# Audio latency that returns to its target

**Problem.** One 200 ms gap in a microphone's capture raised the latency by 200 ms for minutes. A stall of `aplay` stayed in the pipe for ever.

**Three causes.**
1. The sender used the count of samples as a timestamp over 64 packets, so after a gap it dated 1.3 s of audio 200 ms too early. It now empties
   the pipe at each read, which makes the last sample read the newest one whatever the card's period, and 8 reads suffice.
2. The receiver's delay fell by 300 ppm, which takes 11 minutes for 200 ms. It is now the highest latency of the last 4 s.
3. Nothing measured the pipe. `FIONREAD` does, and the writer now holds its smallest queue at 10 ms.

| case | before the event | after it |
| --- | --- | --- |
| A capture gap of 200 ms, real processes | 42 ms | 42 ms, 15 s later |
| A reader with a clock 200 ppm slow stalls for 300 ms, real processes, `--delay-ms 100` | 113 ms | 103 ms, 1 s later |
| A model of `aplay` at ±300 ppm, 11 minutes | | Within 6 ms of 57.5 ms, with no underrun |

No real sound card was available.

**A fast card against a reader without a clock.** Both leave the pipe empty. A probe of silence at the start would tell them apart, but a slow
start of the reader confuses it. A budget of 30 ms of inserted samples, renewed whenever the pipe holds a queue, needs no classification.

**Encoded input.** Signatures cannot cover ADTS or MP3, whose sync words are also quiet samples, nor `f32le` and `s16be`. All of them read as white
noise near full scale. The guard measures the residual of a second-order predictor; a first difference would refuse a loud high tone. Refusing at
the first noisy packet would end a live microphone at a pop, so noise is muted, and refused only if it is most of the input.

**A fixed delay that is too short** now plays the track later and says so. Silence with a warning would also be truthful, but a rehearsal needs the voice.
