// Revokes the credentials of a member or a site by name, also those whose serials the authority does not know.
//
// Each such revocation is a record with a random id. A credential lists the ids of the records for its member and site
// that its issuer knew, and a record revokes each credential that does not list it. No clock orders the two.
//
// A record supersedes the earlier records for its name, because a credential that lists it was issued after those too.
// Verifiers check only the current records, so a credential needs to list only the newest ids.
//
// A record is encoded as a serial that no credential has. Lists and ledgers therefore store and merge it like any
// serial. The highest bits of a serial tell its kind:
//
//   00000   a record: 32 bits of the hash of its name, and 27 bits of its id
//   00001   the mark that this record is superseded
//   0001    a credential, with 60 random bits
//   other   see legacy_groups.h
#pragma once

#include <set>
#include <span>

#include "core/base/identifiers.h"

namespace viewcast {

// Identifies one issued credential within its space.
enum class CredentialSerial : uint64_t { kNone = 0 };
using SerialSet = std::set<CredentialSerial>;

enum class RecordName : uint32_t {};

RecordName hash_record_name(std::string_view text);
RecordName make_member_record_name(const Identity& member);
RecordName make_site_record_name(SiteId site);
// A removal record revokes nothing. It is current while the ledger has no valid credential for a gateway of `site`,
// and gateways then drop the site from the space unless its SiteRecord lists the id.
RecordName make_removal_record_name(SiteId site);

// False for a record, a mark or a legacy group.
bool is_credential_serial(CredentialSerial serial);
CredentialSerial make_credential_serial(uint64_t random_bits);
CredentialSerial make_record_serial(RecordName name, uint64_t random_bits);
CredentialSerial make_superseded_mark(RecordName name, RevocationId id);
// Returns nullopt unless `serial` is a record for `name`.
std::optional<RevocationId> find_record_id(CredentialSerial serial, RecordName name);

// The ids of the records for `name` in `serials` that are not superseded.
std::vector<RevocationId> list_current_records(const SerialSet& serials, RecordName name);
bool has_unlisted_record(const SerialSet& serials, RecordName name, std::span<const RevocationId> listed_ids);
// Whether holder.revocation_ids lacks a current record for its member or its site.
bool is_revoked_by_record(const SerialSet& serials, const Identity& holder);

}  // namespace viewcast
