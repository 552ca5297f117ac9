# Python bindings: ctypes, with the interpreter lock kept

**Problem.** Python users need the C API without a compiler, and without a latency penalty. `bench/sdk/compare_sdks.py`
measures it; figures are medians of 3 runs, with the range.

**ctypes or an extension module.** Only ctypes was built. It needs no build per Python version, and it added 0.02 ms to C's
0.67 ms for 1 kB and 0.08 ms to 1.40 ms for 1 MB, both within the spread of the runs. An extension had nothing left to
gain. The cost is a second declaration of each struct, so a test compares every size and offset with the C compiler's, and
fails when the header gains an unbound function.

**The worst gap was the interpreter lock, not the calls.** A capture or render loop usually has another Python thread.
`ctypes.CDLL` releases the lock in every call, and beside a busy thread it can take 5 ms to get it back.

| Beside a busy thread | Latency, 1 kB, ms | Latency, 1 MB, ms | Frames a second, 1 kB |
| --- | --- | --- | --- |
| Every call releases the lock (`CDLL`) | 10.72 (10.62-10.72) | 10.96 (10.93-11.00) | 92 |
| Only blocking calls do (`PyDLL` for the rest); chosen | 5.90 (5.80-6.00) | 6.97 (6.71-7.04) | 174 |
| That, and `sys.setswitchinterval(0.0002)` | 1.12 (1.07-1.20) | 1.98 (1.83-2.10) | 999 |

The three rows were measured one after another, not alternately. One release remains, in the wait, and no binding can
avoid it. The switch interval belongs to the whole process, so the manual recommends it and the library does not set it.

**Payloads are copied.** That costs about 1.3 ms for 8 MB. A memoryview of the library's buffer would dangle after the next
poll, as would any slice or NumPy array made from it. Doing it safely needs a C call that retains a frame.

**A wrong guess.** The first throughput run offered 1 MB at 1,000 frames a second and got no frame in any language: 8 Gbps
exceeds the last hop's 4 Gbps prior, so the gateway does not admit the stream. 400 a second flows and 700 does not. The
benchmark therefore shows that each SDK sustains the admitted rate, and not where it would saturate.

## All SDKs

One process publishes and views through a gateway on loopback. Latency runs from the publish call to the event, at 30
frames a second. Throughput has up to 4 frames in flight, and is offered 1,000 frames a second or 3,200 Mbps, whichever is
less: a space has at most 1,000 ticks a second, and a gateway admits about 3,600 Mbps to a new viewer.

| SDK | Latency, 1 kB | 1 MB | 8 MB | Frames a second, 1 kB | 1 MB | 8 MB |
| --- | --- | --- | --- | --- | --- | --- |
| C | 0.67 ms | 1.40 ms | 9.0 ms | 1,000 | 400 | 50 |
| C++ | 0.68 ms | 1.44 ms | 8.9 ms | 1,000 | 400 | 50 |
| Python | 0.69 ms | 1.48 ms | 10.3 ms | 1,000 | 400 | 50 |
| Python beside a busy thread | 5.90 ms | 6.97 ms | 14.7 ms | 174 | 143 | 50 |
| The same, with a 0.2 ms switch interval | 1.12 ms | 1.98 ms | 11.4 ms | 999 | 400 | 50 |
| GStreamer, sink to source, on 8 cores | 1.54 ms | 2.77 ms | 11.9 ms | 999 | 400 | 50 |

Each figure is the median of 3 one-second runs on 10 cores of an AMD EPYC virtual machine, without link-time optimization.
Runs differ from it by up to 11%. Python copies each received payload once, and reads a layer's advice in 2.6 µs.

```sh
./run --version && cmake --build build --target sdk_bench
PYTHONPATH=tools python3 bench/sdk/compare_sdks.py
```
