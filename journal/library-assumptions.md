# Assumptions about libraries and formats, against their sources

## Problem

An earlier review compared the code with its reviewer's memory of the documentation. This one compares it with the
texts, and was made by a model that did not write the code. Each row names what was read for it. OpenSSL's pages are those
of 3.0.22, Linux is Debian's 6.1.197, and the man pages are 6.03. RFCs were read in public repositories: 9001 in
`quicwg/base-drafts`, TLS 1.3 as `rfc9846.md` in `tlswg/tls13-spec`, and 6455 as a third party's copy of the text.
Other upstream files are the newest of a stored snapshot unless a version is given.

## Findings

Each **Fixed** row has a regression test.

| Assumption | Where | Source | Verdict |
| --- | --- | --- | --- |
| Both ends verify the peer, and a client without a certificate fails | `security/tls_security_provider.cpp` | SSL_CTX_set_verify(3), the mode flags | Holds. The client ignores `FAIL_IF_NO_PEER_CERT`, and the code also requires a certificate afterwards |
| Depth 0 allows no intermediate authority | the same | SSL_CTX_set_verify(3): a chain has at most depth + 2 certificates | Holds |
| No validity period is checked; no ticket is issued | the same | X509_VERIFY_PARAM_set_flags(3), `NO_CHECK_TIME`; SSL_CTX_set_num_tickets(3) | Holds |
| The exporter binds label and context, and returns 1 on success | the same | SSL_export_keying_material(3); TLS 1.3, Exporters | Holds |
| Any exporter label may be used | the same | SSL_export_keying_material(3): unregistered labels begin with `EXPERIMENTAL` | **Fixed**: ours began with `EXPORTER` |
| `SSL_get_error` needs an empty error queue | the same; `http/http_server.cpp` | SSL_get_error(3); Asio 1.74 `ssl/detail/impl/engine.ipp` | Holds: both clear it first |
| The reason of an error may be null | `security/openssl_objects.h` | ERR_get_error(3), ERR_error_string(3) | Holds |
| Only 1 means a valid signature; a key is compared with its certificate | `security/{credential,certificate,revocation_list}.cpp` | X509_verify(3), X509_check_private_key(3) | Holds: -1 is treated as a failure |
| A list with two CRL numbers has none | `security/revocation_list.cpp` | X509V3_get_d2i(3) | Holds |
| PEM readers skip other blocks and text | `security/certificate.cpp` | PEM_read_bio_PrivateKey(3), Notes | Holds |
| Loading a key never blocks | `http/http_server.cpp` | PEM_read_bio_PrivateKey(3): the default callback prompts on the terminal | **Fixed**: an encrypted `http.tls_key` prompted; it is now an error |
| The status client checks host names and IP addresses | `http/http_client.cpp` | Asio 1.74 `ssl/impl/host_name_verification.ipp` | Holds |
| GCM has a 12-byte nonce by default, works in place, and takes the tag before the final call | `security/aes_gcm.cpp` | EVP_EncryptInit(3), AEAD interface | Holds |
| HKDF may skip its extract step on an exported secret | `security/gcm_packet_cipher.cpp` | EVP_PKEY_CTX_set_hkdf_md(3), `EXPAND_ONLY` | Holds |
| A key may protect 2^23 packets of up to 64 KiB; a nonce is the IV XOR a unique number | the same; `session/session_packets.cpp` | RFC 9001, AEAD Usage, Limits on AEAD Usage, and the GCM analysis | Holds. Signals use numbers from 2^63, and each type has one plaintext for a key |
| Forgeries need not be counted | `session/session_table.cpp` | RFC 9001, Limits on AEAD Usage: close after 2^52 | A departure that stays: at 10^7 packets a second the limit takes 14 years of one session |
| ipsec-mb's key data is aligned, and its manager supports every CPU that we give it | `security/aes_gcm.cpp` | `intel-ipsec-mb.h` 1.3; `lib/x86_64/mb_mgr_auto.c` | Holds. The header aligns the key only if `LINUX` is defined, so our `alignas` is needed |
| Its GCM calls accept an empty text and null associated data, and keep no state | the same | 1.3 `lib/avx2_t1/gcm_avx_gen4.asm`, `lib/include/error.inc` | Holds, but each call resets one global error code; the comment now says so. Only the AVX2 variant was read |
| A train has at most 64 segments and 65,487 bytes; the size is a 16-bit cmsg | `runtime/send_batch.cpp` | `include/linux/udp.h` (128 here), `__udp_cmsg_send`, `__ip_append_data`, `__ip6_append_data` | Holds |
| A train that the route cannot segment fails with EIO, EINVAL or EMSGSIZE | the same | `udp_send_skb`, `udp_v6_send_skb` | Holds |
| After a partial `sendmmsg`, the next call reports the error | the same | `__sys_sendmmsg` | Holds |
| ENOBUFS needs no retry | the same | `udp_send_skb`: without `IP_RECVERR` it becomes success | Holds. A drop in the interface's queue is therefore seen as loss, not in `send_drop_count` |
| ICMP errors never fail a call or wake `ppoll` | `runtime/udp_host.cpp` | `__udp4_lib_err`, `__udp6_lib_err` | Holds for an unconnected socket without `IP_RECVERR` |
| `PMTUDISC_PROBE` never fragments and ignores the path MTU, also for mapped IPv4 addresses | `runtime/udp_socket.cpp` | ip(7); `ip_setup_cork`, `ip_skb_dst_mtu`, `ip6_sk_ignore_df`, `udpv6_sendmsg` | Holds |
| A coalesced train is under 64 KiB, so nothing is truncated; only its last segment is shorter | `runtime/receive_batch.cpp` | `skb_gro_receive` (larger ones are TCP only), `udp_gro_receive_segment`, `udp_queue_rcv_skb` | Holds |
| The control buffer holds a timespec, an int and a cumulative 32-bit count; stamps are wall time | the same | `udp_cmsg_recv`, `sock_recv_drops`, `__sock_recv_timestamp`; socket(7) | Holds |
| The kernel reports twice the granted buffer | `runtime/udp_socket.cpp` | socket(7), `SO_RCVBUF` | Holds |
| Every square submatrix is invertible | `link/erasure_code.cpp` | ISA-L 2.30 `erasure_code.h`, `ec_base.c` | Holds: a Cauchy matrix on the disjoint sets 0-191 and 192-255. ISA-L's Vandermonde generator, which lacks this property, is not used |
| Symbols may have any length and alignment; tables take 32 bytes a coefficient; inversion destroys its input | the same | `ec_highlevel_func.c`, `gf_vect_dot_prod_avx2.asm`, `erasure_code.h` | Holds, unless ISA-L is built with `EC_ALIGNED_ADDR` |
| A raw stream takes its dictionary after each reset; a 4 KiB window holds base and value | `link/delta_codec.cpp` | `zlib.h` 1.2.13: `deflateSetDictionary`, `inflateSetDictionary`, `inflateInit2`, `Z_FINISH` | Holds: 2,200 of 3,834 usable bytes. zlib cannot detect a wrong base in a raw stream |
| A request has one `Sec-WebSocket-Protocol` header | `http/http_server.cpp` | RFC 6455, 11.3.4 | **Fixed**: only the first was read |
| A WebSocket may end by closing TCP; text is as good as binary | `http/websocket_connection.h` | RFC 6455, 7.1.7 and 7.4.1; Beast 1.74 `stream.hpp`, `async_close` | **Fixed**: it now sends a close frame with a code, and refuses text |
| Origins are checked, messages are limited, and Beast pings after half of the idle timeout | the same; `http/access_policy.cpp` | RFC 6455, 10.2 and 10.4; Beast 1.74 `stream_base.hpp`, `impl/stream_impl.hpp` | Holds |
| Content type, grouping, escaping and unique series | `monitoring/metrics.cpp` | `prometheus/docs`, `exposition_formats.md`; `promtool check metrics` 2.42 on a running gateway | Holds |
| Rates may be in bits | the same | `prometheus/docs`, `naming.md`, base units; `promtool` reported it | **Fixed**: bytes |
| Panoptic: x = K(RX + t), centimetres, -Y up, the floor at 0 | `calibration/rig_formats.cpp` | `panoptic-toolbox`: `python/panutils.py`, `matlab/demo_kinoptic_gen_ptcloud.m` | Holds. No specification was found, only this code |
| cwipc: `trafo` is row-major, camera to world, in metres, on the sensor's axes; the floor is at Y = 0 | the same | `cwipc_util`: `capturers.hpp`, `registration/util.py`; `K4ABaseCamera.hpp`; `RS2BaseCamera.cpp` | Holds for Kinect and RealSense. The Orbbec driver was not read |
| nerfstudio: camera to world, OpenGL axes, +Z up | the same | `docs/quickstart/data_conventions.md` | Holds |
| A frame's intrinsics replace the top level's | the same | `nerfstudio_dataparser.py` | **Fixed**: it is the reverse |
| Every model but fisheye and equirectangular is a perspective one | the same | `cameras/cameras.py` | **Fixed**: five others got a wrong field of view |
| A file's order is the rig's camera order | the same | `nerfstudio_dataparser.py` sorts by image name; `K4ACapture.cpp` numbers by device | **Fixed**: the output names the camera of each index |
| Record layouts, summary order and the CRCs' ranges and polynomial | `recording/` | MCAP `spec/index.md`; ISA-L `crc.h` | Holds |
| A message of an unknown channel may be skipped | `recording/recording_reader.cpp` | MCAP, Channel: it must be declared first | **Fixed**: frames vanished silently; it is now reported as damage |
| Compressed chunks are unusual | the same | MCAP's `writer.py` and `writer.hpp` default to zstd; `zstd.h` | **Fixed**: zstd is read. lz4 is refused by name |

Not read: the H.264 and FLV specifications, RFC 5280, and kernels other than 6.1.

## chrony, FlatBuffers, Windows, Opus, .NET and cameras

A second reading, also by a model that did not write the code. It used chrony 4.3, FlatBuffers 2.0.8, libopus 1.3.1 and
librealsense 2.56.5. No row was tried on Windows or on a real camera.

| Assumption | Where | Source | Verdict |
| --- | --- | --- | --- |
| A tracking reply has 104 bytes, with our word indexes and float format | `time_source/chrony_protocol.cpp` | `candm.h`; `UTI_FloatNetworkToHost` | Holds. The newest source has the same version and command numbers |
| UTC is the wall clock plus the correction, within half the root delay plus the root dispersion | the same | `REF_GetTrackingReport`; `chronyc.adoc`, tracking | Holds. The dispersion already includes its growth since the last update |
| `local` mode and a lost source are recognizable | the same | `REF_GetReferenceParams`, `handle_slew` | Holds. A leap second in progress, and a step that chronyd detects, also read as unsynchronized |
| A burst is ignored during another; `maxupdateskew` defaults to 1,000 | `viewcast-chrony-burst.service` | `NCR_InitiateSampleBurst`; `conf.c` | Holds |
| A scalar that equals 0 is still written, so an absent field keeps the struct's default | `wire/table_codec.cpp` | `flatbuffer_builder.h`, `AddElement` without a default | Holds |
| The verifier's single steps bound every read | the same | `verifier.h`; `table.h`, `GetOptionalFieldOffset` | Holds. Each step has its own verifier, so the library's limits of depth and table count do not apply. The message's type and `vector_byte_budget_` replace them |
| `StartVector` takes a count and a size | the same | `flatbuffer_builder.h` of 2.0.8 and 22.9.29 | Only for Debian 12's version: from 22.9.29 it also needs an alignment, so this file will not compile there |
| A dual-stack socket takes IPv4 options after `IPV6_V6ONLY` is cleared | `runtime/asio_udp_host.cpp` | Microsoft, Dual-Stack Sockets | Holds, unless IPv4 is disabled on the machine, where such an option fails with `WSAEINVAL` |
| The control codes are 12 and 15; `IP_DONTFRAGMENT` has Winsock 2's value | the same | MinGW-w64's headers, preprocessed; code 15 only in third parties' copies | Holds |
| Asio leaves `WSAStartup` to a DLL that declares `manual` | the same | Asio 1.74 `winsock_init.hpp` | Holds |
| `QueryPerformanceCounter` counts sleep | `runtime/process_clock.cpp` | Microsoft, Acquiring high-resolution time stamps, in copies | Holds |
| A constant rate stays within the track's declared rate | `audio/send_audio.cpp` | `opus_encoder.c`, `cbrBytes` | Holds narrowly. Packets are rounded to the nearest byte, so 12 kbps at 5 ms is 6.7% more payload. With the packet overhead that is under 0.4%, and the declaration allows 0.5% |
| 120 ms holds any packet; a null packet conceals a multiple of 2.5 ms | `audio/opus_codec.cpp` | `opus.h`, `opus_decode` | Holds |
| A `SafeHandle` is released only after running calls return | `csharp/NativeHandle.cs` | `SafeHandle.cs` | Holds. Until then it also accepts new calls |
| Structs of bytes, numbers and pointers are not marshalled | `csharp/Native.cs` | .NET, Native interoperability best practices | Holds |
| A payload's span is valid until the next poll or `Dispose` | `csharp/Viewer.cs` | the same, Keep managed objects alive | Only while the viewer is reachable, as `using` ensures. A span does not keep it from being finalized |
| A global timestamp is the start of the readout on the wall clock, and the sensor timestamp the middle of the exposure | `realsense/depth_rig.cpp` | `rs_frame.h`; `global_timestamp_reader.cpp` | Holds |
| A texture coordinate is a pixel index over the width; the order of the distortion coefficients; sync modes 1 and 2 | the same | `pointcloud.cpp`; `rs_types.h`; `inter_cam_sync_mode` | Holds |
| Colour arrives at the profile's 30 fps | the same | `rs_option.h`, `AUTO_EXPOSURE_PRIORITY` | **Fixed**: with that option on, the rate falls in dim light, and the example skips depth frames without colour |
| Kinect's two timestamps, and its master's colour camera | `docs/rigs.md` | `k4a.h`, `k4atypes.h` | Holds |
| Orbbec's function names and system timestamp; ZED's time references | the same | `libobsensor/h/`; ZED's API reference, `TIME_REFERENCE` | Holds |

## Input

Each text format was rewritten in the ways that editors and spreadsheets save it: 385 variants of the gateway file, a
scenario, five calibration files, a credential, a token, the ledger, a history and two CSV tables. Oversized files, frames
and rankings ran under 2 GiB of address space and 30 s, and floods of requests, WebSocket frames and datagrams went to a
gateway on loopback. The worst file took 1.1 s and 150 MB, and the gateway stayed at 61 MB.

| Finding | Change | Rejected option |
| --- | --- | --- |
| A client without the token could hold all 256 HTTP connections | A full listener closes the oldest connection of the address with the most | A quota for each address locks out everyone behind one proxy or SSH tunnel; a shorter timeout only makes the client reconnect sooner |
| The last of two equal JSON keys won silently | An error with the key and its line | The parser's callback is quadratic |
| One viewer could bid 256 expected streams at weight 1, or one stream 256 times | A request is ignored unless its k largest weights sum to no more than the first k ranks, for every k. Every mean of rankings passes | A cap on the total still lets five streams bid as rank 1 |
| CSV with semicolons or tabs was refused; surplus cells, a repeated column and a row of totals were read silently | Both separators are read, and the others are errors | |

A viewer credential still bids once for each of its sessions, of which a gateway allows 3,072.
