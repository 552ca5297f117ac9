#include "tools/space/credential_ledger.h"

#include <fmt/core.h>

#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "core/base/error.h"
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
  const auto serial_text = object.at("serial").get<std::string>();
  uint64_t serial = 0;
  const char* serial_end = serial_text.data() + serial_text.size();
  if (serial_text.size() != 16 || std::from_chars(serial_text.data(), serial_end, serial, 16).ptr != serial_end) {
    throw InputError(fmt::format(R"(serial "{}" is not 16 hexadecimal digits)", serial_text));
  }
  return {{std::move(*identity), CredentialSerial{serial}}, object.at("revoked").get<bool>()};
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
  for (const auto& [credential, is_revoked] : entries_) {
    credentials.push_back({{"role", format_role(credential.identity.role)},
                           {"name", format_member_name(credential.identity)},
                           {"serial", format_serial(credential.serial)},
                           {"revoked", is_revoked}});
    const ViewerLimits& limits = credential.identity.limits;
    if (!limits.site_names.empty()) credentials.back()["sites"] = limits.site_names;
    if (limits.expiry_time) credentials.back()["expires"] = format_utc_time(*limits.expiry_time);
  }
  return Json{{"version", kFormatVersion}, {"credentials", credentials}}.dump(2) + "\n";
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
  return serials;
}

std::string format_serial(CredentialSerial serial) {
  return fmt::format("{:016X}", static_cast<uint64_t>(serial));
}

}  // namespace viewcast
