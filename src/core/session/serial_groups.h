// Revokes credentials whose serials the authority does not know, as after it was restored from a backup.
//
// Each serial states a generation, which is the second of its issue. A group is all credentials of one member, or of
// one site, from generation 1 up to the group's. A revocation list names a group by a serial that no credential has.
// Release 0.3.0 passes such a list on, but ignores its groups. It issues generation 0, which has a separate group.
//
// After a revocation by a clock that was ahead, a renewal falls into that revocation's group. Its serial then has a
// checksum of the groups that contained it at its issue, and a list with exactly those groups does not revoke it.
//
//   bits 63 to 61 are 01x   a credential of generation 0, with 62 random bits
//   bits 63 to 61 are 001   a credential, with 31 bits of generation, and a 0 and 29 random bits or a 1, 20 bits of
//                           that checksum and 9 random bits
//   bit 63 is 1             a group, with 32 bits of a hash and 31 bits of generation
#pragma once

#include <set>

#include "core/base/identifiers.h"
#include "core/session/revocation_set.h"

namespace viewcast {

inline constexpr uint32_t kMaxSerialGeneration = INT32_MAX;

// `generation` is at least 1. No group in revoked_serials revokes the result.
CredentialSerial make_credential_serial(CredentialSerial random_serial, uint32_t generation, const Identity& holder,
                                        const std::set<CredentialSerial>& revoked_serials);
uint32_t get_serial_generation(CredentialSerial serial);

CredentialSerial make_site_group_serial(SiteId site, uint32_t generation);
CredentialSerial make_member_group_serial(const Identity& member, uint32_t generation);
bool is_group_serial(CredentialSerial serial);

// The highest generation among the groups of `member` and of its site in revoked_serials, or 0 if there is none.
uint32_t find_last_revoked_generation(const std::set<CredentialSerial>& revoked_serials, const Identity& member);
// Whether revoked_serials has `serial`, or a group that contains that credential of `holder`.
bool contains_credential(const std::set<CredentialSerial>& revoked_serials, const Identity& holder,
                         CredentialSerial serial);

}  // namespace viewcast
