# Tickets

## Problem

A guest's link holds a credential from the space's authority. A shop that sells thousands of seats must not have that
key, and must be able to use the libraries of its own language.

## Options

A JSON Web Token is the format that every shop can sign. Debian 12 has three C or C++ libraries for it:

| Library | Result |
| --- | --- |
| libjwt 1.10 (chosen) | Small, on OpenSSL, and gets Debian's security updates. It has ES256 but no EdDSA. It trusts the token's `alg`, and parses the key for each token |
| cpp-jwt 1.4 | Header-only, so a security update would not reach an installed package. It also parses the key for each token |
| Rhonabwy 1.1 | Has EdDSA, but brings GnuTLS as a second TLS library |

libjwt's own verification took 0.6 ms, twice the rest of a join, and a failed edge sends thousands of joins at once. So
OpenSSL now checks the signature with a key that is parsed once, always as ES256, and libjwt only signs and decodes. No
unsigned byte reaches a JSON parser. A test signs with HS256 and the public key, and with no algorithm.

## Simultaneous use

Edges share no state, so each counts a ticket's sessions by itself. A count over all edges would need a service that
every join waits for, and that a show could lose.

The newest session wins. Refusing it instead would lock out a spectator whose old connection is dead but not yet closed.
The first version ended the oldest session at once. But a page tries other edges while it watches, and may reach its own
edge by a second URL, so it could end its own session. An excess may now last 4 s.

That made the limit nearly void: two pages with one ticket replaced each other in turn, and each got 85% of the frames.
After a replacement, the ticket now admits no excess session for 30 s.
