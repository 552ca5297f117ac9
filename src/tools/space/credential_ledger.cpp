#include "tools/space/credential_ledger.h"

#include <fmt/core.h>

#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "core/base/error.h"
#include "core/session/serial_groups.h"
#include "platform/files/bounded_json.h"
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
  check_keys(object, {"role", "name", "serial", "revoked", "sites", "expires"});
  const std::optional<Role> role = parse_role(object.at("role").get<std::string>());
  if (!role) throw InputError(fmt::format("role {} is not gateway, camera or viewer", object.at("role").dump()));
  std::optional<Identity> identity = parse_identity(*role, object.at("name").get<std::string>());
  if (!identity) throw InputError(fmt::format("name {} is not valid", object.at("name").dump()));
  identity->limits.site_names = object.value("sites", std::vector<std::string>());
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
  std::set<CredentialSerial> known_serials;
  std::set<Identity> valid_members;
  std::set<CredentialSerial> listed_serials = revoked_serials;
  for (const CredentialSerial serial : list_revoked_serials()) listed_serials.insert(serial);
  const auto is_listed = [&](const PeerCredential& credential) {
    return contains_credential(listed_serials, credential.identity, credential.serial);
  };
  for (auto& [credential, is_revoked] : entries_) {
    known_serials.insert(credential.serial);
    is_revoked |= is_listed(credential);
    if (!is_revoked) valid_members.insert(credential.identity);
  }
  std::vector<PeerCredential> superseded_credentials;
  for (const PeerCredential& credential : credentials) {
    if (revoked_serials.contains(credential.serial) || !known_serials.insert(credential.serial).second) continue;
    const bool is_valid = !is_listed(credential) && valid_members.insert(credential.identity).second;
    entries_.push_back({credential, !is_valid});
    if (!is_valid) superseded_credentials.push_back(credential);
  }
  for (const PeerCredential& credential : credentials) {
    if (known_serials.insert(credential.serial).second) entries_.push_back({credential, true});
  }
  const Identity placeholder{Role::kViewer, "unknown.invalid", 0, "unknown"};
  for (const CredentialSerial serial : revoked_serials) {
    if (!known_serials.contains(serial)) entries_.push_back({{placeholder, serial}, true});
  }
  return superseded_credentials;
}

uint32_t CredentialLedger::find_open_generation(const Identity& member) const {
  std::set<CredentialSerial> groups;
  for (const LedgerEntry& entry : entries_) {
    if (is_group_serial(entry.credential.serial)) groups.insert(entry.credential.serial);
  }
  const uint32_t generation = find_last_revoked_generation(groups, member);
  if (generation < kMaxSerialGeneration) return generation + 1;
  throw InputError(fmt::format("every generation of {} is revoked; use another name", format_identity(member)));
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
