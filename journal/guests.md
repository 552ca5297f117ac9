# Guests, and access that ends

**Limits in the certificate.** A viewer's sites are in a critical extension, and its expiry in `notAfter`. A table in the gateway's
file would have to reach every gateway. An extension that is not critical would give a guest everything at a gateway of release
0.2.0, which now refuses the handshake. A client of that release works with such a credential.

| A guest's link holds | Verdict |
| --- | --- |
| Limits, signed with the site's token | Short, but a second mechanism, and revoking one guest ends all |
| **The credential itself (chosen)** | About 600 characters. The bridge connects with it, so limits, expiry, revocation and the name in the status need no further code |

**Reload.** The reload compared paths, and `--check` only tested that they exist. Start, reload and check now call one loader. A new
token also closes the open WebSockets, which would otherwise outlive it. A new certificate does not, so a renewal disturbs nobody.

**Revocation.** The manual copied the list to `/etc/viewcast`, and bundles read `/var/lib/viewcast`. Correcting the manual would have
left every script written from it without effect, so a gateway follows both. The deployment test runs the manual's commands.
