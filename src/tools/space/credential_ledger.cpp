#include "tools/space/credential_ledger.h"

#include <fmt/core.h>

#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "core/base/error.h"
#include "core/session/legacy_groups.h"
#include "platform/files/bounded_json.h"
#include "platform/security/authority.h"
#include "platform/security/certificate.h"
#include "tools/space/expiry_text.h"

namespace viewcast {
namespace {

using Json = nlohmann::json;

constexpr int kFormatVersion = 1;

void check_keys(const Json& object, const std::set<std::string>& keys) {
  if (!object.is_object()) throw InputError(fmt::format("expected an object, found {}", object.type_name()));
  for (const auto& item : object.items()) {
    if (!keys.contains(item.key())) throw InputError(fmt::format(R"(unknown key "{}")", item.key()));
  }
}

LedgerEntry parse_entry(const Json& object) {
  check_keys(object, {"role", "name", "serial", "revoked", "sites", "expires", "director"});
  const std::optional<Role> role = parse_role(object.at("role").get<std::string>());
  if (!role) throw InputError(fmt::format("role {} is not gateway, camera or viewer", object.at("role").dump()));
  std::optional<Identity> identity = parse_identity(*role, object.at("name").get<std::string>());
  if (!identity) throw InputError(fmt::format("name {} is not valid", object.at("name").dump()));
  identity->limits.site_names = object.value("sites", std::vector<std::string>());
  identity->limits.is_director = object.value("director", false);
  if (object.contains("expires")) identity->limits.expiry_time = parse_expiry_time(object.at("expires"), {});
  const CredentialSerial serial = parse_serial(object.at("serial").get<std::string>());
  return {{std::move(*identity), serial}, object.at("revoked").get<bool>()};
}

Json format_entry(const LedgerEntry& entry) {
  return {{"role", format_role(entry.credential.identity.role)},
          {"name", format_member_name(entry.credential.identity)},
          {"serial", format_serial(entry.credential.serial)},
          {"revoked", entry.is_revoked}};
}

std::string format_document(const Json& credentials) {
  return Json{{"version", kFormatVersion}, {"credentials", credentials}}.dump(2) + "\n";
}

}  // namespace

CredentialLedger CredentialLedger::parse_json(std::string_view text, std::string_view source_name) {
  CredentialLedger ledger;
  std::string location(source_name);
  try {
    const Json document = parse_bounded_json(text);
    check_keys(document, {"version", "credentials"});
    if (document.at("version") != kFormatVersion) {
      throw InputError(fmt::format("version is {}, expected {}", document.at("version").dump(), kFormatVersion));
    }
    for (const Json& object : document.at("credentials").get_ref<const Json::array_t&>()) {
      location = fmt::format("{}: credentials[{}]", source_name, ledger.entries_.size());
      ledger.entries_.push_back(parse_entry(object));
    }
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}: {}", location, error.what()));
  }
  return ledger;
}

std::string CredentialLedger::format_json() const {
  Json credentials = Json::array();
  for (const LedgerEntry& entry : entries_) credentials.push_back(format_entry(entry));
  return format_document(credentials);
}

std::string CredentialLedger::format_limits_json() const {
  Json credentials = Json::array();
  for (const LedgerEntry& entry : entries_) {
    const ViewerLimits& limits = entry.credential.identity.limits;
    if (limits == ViewerLimits{}) continue;
    credentials.push_back(format_entry(entry));
    if (!limits.site_names.empty()) credentials.back()["sites"] = limits.site_names;
    if (limits.is_director) credentials.back()["director"] = true;
    if (limits.expiry_time) credentials.back()["expires"] = format_utc_time(*limits.expiry_time);
  }
  return format_document(credentials);
}

void CredentialLedger::restore_limits(std::span<const PeerCredential> credentials) {
  std::map<CredentialSerial, ViewerLimits> limits;
  for (const auto& [identity, serial] : credentials) limits[serial] = identity.limits;
  for (auto& [credential, is_revoked] : entries_) {
    if (const auto found = limits.find(credential.serial); found != limits.end())
      credential.identity.limits = found->second;
  }
}

std::vector<PeerCredential> CredentialLedger::merge_records(const std::set<CredentialSerial>& revoked_serials,
                                                            std::span<const PeerCredential> credentials) {
  SerialSet known_serials;
  std::set<Identity> valid_members;
  SerialSet listed_serials = collect_revoked_serials();
  SerialSet new_serials;
  std::ranges::set_difference(revoked_serials, listed_serials, std::inserter(new_serials, new_serials.end()));
  listed_serials.insert(new_serials.begin(), new_serials.end());
  std::map<CredentialSerial, const Identity*> signed_holders;
  for (const auto& [identity, serial] : credentials) signed_holders[serial] = &identity;
  const auto is_listed = [&](const PeerCredential& credential) {
    const auto& [identity, serial] = credential;
    if (listed_serials.contains(serial) || is_revoked_by_legacy_group(listed_serials, identity, serial)) return true;
    // Only its file has a credential's ids. Without the file, it lists the records that this ledger had.
    const auto holder = signed_holders.find(serial);
    return holder == signed_holders.end() ? is_revoked_by_record(new_serials, identity)
                                          : is_revoked_by_record(listed_serials, *holder->second);
  };
  std::vector<PeerCredential> superseded_credentials;
  for (auto& [credential, is_revoked] : entries_) {
    known_serials.insert(credential.serial);
    if (is_revoked) continue;
    is_revoked = is_listed(credential);
    if (!is_revoked) valid_members.insert(credential.identity);
    if (is_revoked && !listed_serials.contains(credential.serial)) superseded_credentials.push_back(credential);
  }
  // A member's valid credential stays its last entry, whose limits a renewal keeps.
  const auto add_entry = [&](const PeerCredential& credential, bool is_revoked) {
    const auto is_successor = [&](const LedgerEntry& entry) {
      return !entry.is_revoked && entry.credential.identity == credential.identity;
    };
    const bool has_successor = is_revoked && valid_members.contains(credential.identity);
    entries_.insert(has_successor ? std::ranges::find_if(entries_, is_successor) : entries_.end(),
                    {credential, is_revoked});
  };
  for (const PeerCredential& credential : credentials) {
    if (revoked_serials.contains(credential.serial) || !known_serials.insert(credential.serial).second) continue;
    const bool is_valid = !is_listed(credential) && valid_members.insert(credential.identity).second;
    add_entry(credential, !is_valid);
    if (!is_valid) superseded_credentials.push_back(credential);
  }
  for (const PeerCredential& credential : credentials) {
    if (known_serials.insert(credential.serial).second) add_entry(credential, true);
  }
  for (const CredentialSerial serial : revoked_serials) {
    if (!known_serials.contains(serial)) add_placeholder(serial);
  }
  return superseded_credentials;
}

void CredentialLedger::add_placeholder(CredentialSerial serial) {
  entries_.push_back({{{Role::kViewer, "unknown.invalid", 0, "unknown"}, serial}, true});
}

SerialSet CredentialLedger::collect_revoked_serials() const {
  const std::vector<CredentialSerial> serials = list_revoked_serials();
  return {serials.begin(), serials.end()};
}

void CredentialLedger::supersede_records(std::span<const RecordName> names) {
  const SerialSet serials = collect_revoked_serials();
  for (const RecordName name : std::set(names.begin(), names.end())) {
    for (const RevocationId id : list_current_records(serials, name)) add_placeholder(make_superseded_mark(name, id));
  }
}

void CredentialLedger::add_records(std::span<const RecordName> names) {
  supersede_records(names);
  SerialSet serials = collect_revoked_serials();
  for (const RecordName name : std::set(names.begin(), names.end())) {
    CredentialSerial serial = make_record_serial(name, generate_random_bits());
    while (!serials.insert(serial).second) serial = make_record_serial(name, generate_random_bits());
    add_placeholder(serial);
  }
}

void CredentialLedger::update_removal_records() {
  std::map<RecordName, bool> has_valid_gateway;
  for (const auto& [credential, is_revoked] : entries_) {
    if (credential.identity.role != Role::kGateway) continue;
    has_valid_gateway[make_removal_record_name(credential.identity.get_site_id())] |= !is_revoked;
  }
  const SerialSet serials = collect_revoked_serials();
  std::vector<RecordName> present_sites;
  std::vector<RecordName> removed_sites;
  for (const auto& [name, is_present] : has_valid_gateway) {
    if (is_present) present_sites.push_back(name);
    if (!is_present && list_current_records(serials, name).empty()) removed_sites.push_back(name);
  }
  supersede_records(present_sites);
  add_records(removed_sites);
}

void CredentialLedger::assign_revocation_ids(std::span<Identity> identities) const {
  const SerialSet serials = collect_revoked_serials();
  for (Identity& identity : identities) {
    const std::array names{make_member_record_name(identity), make_site_record_name(identity.get_site_id())};
    std::vector<RevocationId> ids;
    for (const RecordName name : names) std::ranges::copy(list_current_records(serials, name), std::back_inserter(ids));
    if (ids.size() > kMaxRevocationIdCount) {
      throw InputError(
          fmt::format("{} has {} revocations from different copies of the space, and the limit is {}; revoke it or its "
                      "site once more",
                      format_identity(identity), ids.size(), kMaxRevocationIdCount));
    }
    for (auto entry = entries_.rbegin(); entry != entries_.rend() && ids.size() < kMaxRevocationIdCount; ++entry) {
      for (const RecordName name : names) {
        const std::optional<RevocationId> id = find_record_id(entry->credential.serial, name);
        if (id && std::ranges::count(ids, *id) == 0) ids.push_back(*id);
      }
    }
    identity.revocation_ids = std::move(ids);
  }
}

void CredentialLedger::add_credentials(std::span<const PeerCredential> credentials) {
  if (entries_.size() + credentials.size() > kMaxEntryCount) {
    throw InputError(fmt::format("a space has at most {} credentials", kMaxEntryCount));
  }
  std::map<SiteId, std::string> site_names;
  std::set<Identity> valid_identities;
  for (const auto& [credential, is_revoked] : entries_) {
    site_names.emplace(credential.identity.get_site_id(), credential.identity.site_name);
    if (!is_revoked) valid_identities.insert(credential.identity);
  }
  for (const auto& [identity, serial] : credentials) {
    const std::string& site_name = site_names.emplace(identity.get_site_id(), identity.site_name).first->second;
    if (site_name != identity.site_name) {
      throw InputError(fmt::format(R"(site name "{}" has the same id as the site "{}"; use that spelling for the same )"
                                   "site, or another name for a new one",
                                   identity.site_name, site_name));
    }
    for (const std::string& permitted_name : identity.limits.site_names) {
      if (site_names.contains(make_site_id(permitted_name))) continue;
      throw InputError(fmt::format(R"({}: the space has no site "{}")", format_identity(identity), permitted_name));
    }
    if (!valid_identities.insert(identity).second) {
      throw InputError(
          fmt::format("{} already has a credential; revoke it to issue another", format_identity(identity)));
    }
  }
  for (const PeerCredential& credential : credentials) entries_.push_back({credential});
}

size_t CredentialLedger::revoke_credentials(const std::function<bool(const Identity&)>& is_matching) {
  size_t match_count = 0;
  for (LedgerEntry& entry : entries_) {
    if (!is_matching(entry.credential.identity)) continue;
    entry.is_revoked = true;
    ++match_count;
  }
  return match_count;
}

std::vector<CredentialSerial> CredentialLedger::list_revoked_serials() const {
  std::vector<CredentialSerial> serials;
  for (const LedgerEntry& entry : entries_) {
    if (entry.is_revoked) serials.push_back(entry.credential.serial);
  }
  std::ranges::sort(serials);  // A restored ledger then signs the same bytes for the same revocations.
  return serials;
}

CredentialSerial parse_serial(std::string_view text) {
  uint64_t serial = 0;
  if (text.size() != 16 || std::from_chars(text.begin(), text.end(), serial, 16).ptr != text.end()) {
    throw InputError(fmt::format(R"(serial "{}" is not 16 hexadecimal digits)", text));
  }
  return CredentialSerial{serial};
}

}  // namespace viewcast
