# Clients on Windows and ARM, and in C#

Depth rigs and Unity run on Windows. The client's protocol code had no I/O, but its host used timerfd, eventfd,
recvmmsg and segmentation offload.

## The socket layer

Boost.Asio was already a dependency of the HTTP server, so `AsioUdpHost` uses it. libuv would have been one more library
to cross-build, and was not tried. `compare_sdks.py` on 3 reserved cores of a loaded machine gave these medians of 3
one-second runs, with ranges. The Asio row on Linux (`-DVIEWCAST_USE_ASIO=ON`) ran after the others, not alternately.

| Client | Latency, 1 kB, ms | 1 MB, ms | Frames/s, 1 kB | 1 MB |
| --- | --- | --- | --- | --- |
| Linux host | 1.03 (0.94-1.04) | 2.17 (1.92-2.43) | 960 (945-989) | 397 (394-398) |
| Linux host, C# | 0.99 (0.98-1.14) | 2.10 (2.06-2.16) | 986 (982-993) | 394 (394-397) |
| Asio on Linux | 1.11 (1.00-1.15) | 1.39 (1.27-2.42) | 973 (927-981) | 397 (387-400) |
| Asio under Wine | 3.36 (2.72-3.47) | 21.7 (19.5-21.7) | 626 (558-777) | 12 (9-23) |
| Linux host under qemu | 2.52 (2.29-2.70) | 86.4 (82.8-89.2) | 729 (717-792) | 13 (11-14) |

This does not separate the two hosts: loopback allows large datagrams, so batching matters little. Linux keeps its host,
for its kernel timestamps and for batching at an MTU of 1,500, which was not compared.

Wine's 22 ms looked like OpenSSL without assembly. That was wrong: `openssl speed` gives 2.7 GB/s there. It is not socket
overflow either: the kernel counted no drop. In a profile of all processes, 47% of the samples were in wineserver or in the
kernel on behalf of it or the client, and about 7% in the client's DLLs and C runtime. Offered 15, 30, 60 and 400 frames of 1 MB a
second for 3 s, it delivered 15, 30, 51 and 22. Why overload halves the rate was not found, and needs real Windows.

## Windows

| Fact | Source | Consequence |
| --- | --- | --- |
| An IPv6 socket is IPv6-only by default, and a dual-stack one takes mapped addresses | Microsoft, "Dual-Stack Sockets" | Clear IPV6_V6ONLY before bind. `SocketAddress` is already mapped |
| ICMP port unreachable fails a later receive, also on an unconnected socket | Microsoft KB 263823 | A dead gateway causes just that during a failover. Turn it off, and survive any receive error. No test provokes it |
| IP_DONTFRAGMENT applies to UDP | Microsoft, "IPPROTO_IP socket options" | MTU probes stay valid |
| A manual-reset timer stays signaled until it is set again; a high-resolution one needs version 1803 | Microsoft, SetWaitableTimer and CreateWaitableTimerExW | It replaces timerfd, Asio's timers and Sleep |
| libstdc++ 12 does not read a `char` path as UTF-8 | A test with a non-ASCII directory failed | The path is made from `char8_t` |

## Dependencies

Installing arm64 packages with multiarch can upgrade their amd64 versions, so a private apt state extracts them into a
sysroot. Windows takes OpenSSL, zlib and libjpeg-turbo from conda-forge; their C interfaces link with MinGW. No win-64 ISA-L
was available. A scalar Reed-Solomon code would have been a second implementation, so ISA-L is built from Debian's source, and a
test compares its output between targets. Both targets use OpenSSL's AES-GCM instead of IPsec-MB, and fmt as headers only.

## Names

0.1.0 resolved each name once, inside the create call, and failed if any did not resolve. Failing only if none resolves
would still stop a rig that boots before its name server. Now creation checks only the syntax, and the connection error
reports the rest. The tracker is the gateways'.

## C#

Copied payloads would be safe but allocate, and pooled ones cost a copy and a return call. Events are `ref struct` views
with a generation check instead, and names are interned. The tests count 0 bytes allocated by all threads over 60
frames, and a control case shows that the count detects one allocation per frame. A C compiler checks every struct offset
and enumerator against the headers.

## RealSense

`rs2::pipeline` did not find a software device that had been added to its context (2.56.5). The example opens the
sensors with an `rs2::syncer`, so the test runs the same code as a camera would.

## Latency and throughput

The method is that of [the other SDKs](python-bindings.md#all-sdks), on 3 cores of a busy AMD EPYC virtual machine.
The last two rows include their emulator, and do not predict real hardware.

| Client | Latency, 1 kB | 1 MB | Frames a second, 1 kB | 1 MB |
| --- | --- | --- | --- | --- |
| C | 1.03 ms | 2.2 ms | 960 | 397 |
| C# | 0.99 ms | 2.1 ms | 986 | 394 |
| Windows, under Wine | 3.4 ms | 22 ms | 626 | 12 (51 if offered 60) |
| aarch64, under qemu-user | 2.5 ms | 86 ms | 729 | 13 |

```sh
PYTHONPATH=tools python3 bench/sdk/compare_sdks.py --modes c csharp windows aarch64 --sizes 1000 1000000
```
