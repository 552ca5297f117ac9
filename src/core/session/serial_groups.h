// Revokes credentials whose serials the authority does not know, as after it was restored from a backup.
//
// Each serial states a generation, which is 0 until such a revocation. A group is all credentials of one generation
// that belong to one member, or to one site. A revocation list names a group by a serial that no credential has, and
// later credentials get a later generation. Release 0.3.0 passes such a list on, but ignores its groups.
//
//   bits 63 to 61 are 01x   a credential of generation 0, with 62 random bits
//   bits 63 to 61 are 001   a credential, with 13 bits of generation and 48 random bits
//   bit 63 is 1             a group, with 63 bits of a hash
#pragma once

#include <array>

#include "core/base/identifiers.h"
#include "core/session/revocation_set.h"

namespace viewcast {

inline constexpr uint16_t kMaxSerialGeneration = 8191;

// random_serial is of generation 0.
CredentialSerial set_serial_generation(CredentialSerial random_serial, uint16_t generation);
uint16_t get_serial_generation(CredentialSerial serial);

CredentialSerial make_site_group_serial(SiteId site, uint16_t generation);
CredentialSerial make_member_group_serial(const Identity& member, uint16_t generation);
bool is_group_serial(CredentialSerial serial);

// The credential is revoked if a list has any of these.
std::array<CredentialSerial, 3> list_revoking_serials(const Identity& holder, CredentialSerial serial);

}  // namespace viewcast
