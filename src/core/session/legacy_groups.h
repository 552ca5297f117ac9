// Reads the revocations by name in lists and ledgers that release 0.4.0 stored. Nothing writes them any more.
//
// A group is all credentials of one member or site from generation 1 up to the group's, or those of generation 0. It
// spares a credential whose serial has the checksum of exactly the groups that contain it. By its highest bits, a
// serial is:
//
//   001   a credential of 0.4.0: 31 bits of generation, then a 0 and 29 random bits, or a 1, 20 bits of that checksum
//         and 9 random bits
//   01    an earlier credential, of generation 0
//   1     a group: 32 bits of the hash of its name, and 31 bits of generation
#pragma once

#include "core/session/revocation_record.h"

namespace viewcast {

bool is_revoked_by_legacy_group(const SerialSet& serials, const Identity& holder, CredentialSerial serial);

}  // namespace viewcast
