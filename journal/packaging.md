# One Debian package, and a guide that is its own test

**One package.** The gateway, the library, the bindings and the pages compress to 3 MB, so separate packages would add only
choices. `dpkg-shlibdeps` derives the dependencies.

**Link-time optimization only in the package.** It gains about 8% in relay throughput per CPU-second (5 alternating pairs,
from -3% to +17%), and slows every link. `./run package` has its own build tree; from a fresh clone it took 3 minutes with 6
jobs. CI packages the ordinary build tree with the same install rules.

**An upgrade does not restart the service.** Debian's convention is to restart, but an automatic upgrade could then stop both
gateways of a site at once.

**The guide's test.** A separate loopback section would have tested commands that no studio runs. The test runs the real
blocks with `ssh` and `sudo` mocked, and gives each host a directory and a loopback address, so that the ports stay as
written. It changes only the list of studios and the deadline, which is 5 s so that a busy machine cannot fail it.

**Checked once by hand.**

| Check | Result |
| --- | --- |
| `apt-get install` in a minimal Debian 12 chroot, the gateway as user `viewcast`, a camera and a viewer, reinstall, purge | Frames delivered; keys got the group through the setgid directory |
| `Sdk.package` on the optimized package, and on `cmake --install` from a `file://` clone, with the prefix and the clone moved afterwards | Passed |
| The gateway's system calls under strace, against the unit's filter | 59 distinct calls, none blocked; no writable executable mapping |
| `systemd-analyze security --offline` | Exposure 1.6 |

**The guide under systemd.** A user who is not root ran the README's commands in a fresh Debian 12 container on 2 cores,
and then every block of the deployment guide, unchanged, against 16 containers that booted systemd 252 and sshd. They
had the guide's addresses on an isolated bridge, without NAT, and the package's dependencies in their apt cache.

| Check | Result |
| --- | --- |
| Installation, the test pattern, the upgrade loop and a revocation | Exit code 0; 30 pictures decoded; a distant gateway stored the list |
| The unit | `systemd-analyze verify` is silent, exposure 1.4; runs as `viewcast` at nice -5 with its system call filter; restarts after SIGKILL; a purge stops and disables it |
| `journalctl` as the guide gave it | Showed nothing without `sudo`. Fixed |
| `./run test` | Three SDK tests took libgcrypt's warning about locked memory, which ffmpeg prints in such a container, for a decoding error. They now read the level of each line |
| An idle space on links of over 20 Gbps | A gateway sent 563 Mbps of probe padding, although its file stated an uplink of 200 Mbps. Probing now stops at twice the configured uplink; this run was not repeated |
| A fresh clone without a compiler cache, packages already installed, 2 cores shared with other work | `./run demo` took 9 minutes. `./run test` then took 7, of which 152 s ran the 781 tests; all passed |
