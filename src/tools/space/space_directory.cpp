#include "tools/space/space_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include "core/base/error.h"
#include "platform/files/birth_time.h"
#include "platform/files/sync_file.h"
#include "platform/security/private_file.h"
#include "tools/space/signed_records.h"
#include "tools/space/space_file.h"

namespace viewcast {
namespace {

constexpr const char* kAuthorityFileName = "authority.pem";
constexpr const char* kLedgerFileName = "ledger.json";
constexpr const char* kLimitsFileName = "limits.json";
constexpr size_t kMaxFileSize = size_t{32} << 20;
constexpr uint32_t kMaxRangeSize = 1000;

FileDescriptor lock_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.get() < 0 || flock(directory.get(), LOCK_EX) != 0) {
    const std::string cause = std::generic_category().message(errno);
    throw InputError(fmt::format("{}: cannot open the space's directory: {}", path.string(), cause));
  }
  return directory;
}

CredentialLedger read_ledger(const std::filesystem::path& path) {
  return CredentialLedger::parse_json(read_private_file(path, kMaxFileSize), path.string());
}

}  // namespace

void create_private_directory(const std::filesystem::path& path) {
  try {
    if (create_synced_directories(path)) std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: cannot create the directory: {}", path.string(), error.code().message()));
  }
}

bool SpaceDirectory::has_space(const std::filesystem::path& path) {
  return std::filesystem::exists(path / kAuthorityFileName) ||
         (std::filesystem::exists(path / kLedgerFileName) &&
          !read_ledger(path / kLedgerFileName).get_entries().empty());
}

SpaceDirectory::SpaceDirectory(std::filesystem::path path, FileDescriptor lock, Authority authority,
                               CredentialLedger ledger)
    : path_(std::move(path)), lock_(std::move(lock)), authority_(std::move(authority)), ledger_(std::move(ledger)) {}

SpaceDirectory SpaceDirectory::create_space(const std::filesystem::path& path, std::string_view space_name) {
  Authority authority = Authority::create_space(space_name);
  create_private_directory(path);
  SpaceDirectory space(path, lock_directory(path), std::move(authority), {});
  if (has_space(path)) {
    throw InputError(fmt::format("{}: a space already exists there; a new space needs a new directory", path.string()));
  }
  // In this order, an interrupted call leaves either no space or one that opens.
  write_private_file(path / kLedgerFileName, space.ledger_.format_json());
  write_private_file(path / kAuthorityFileName, space.authority_.format_pem());
  space.store_ledger({});
  return space;
}

SpaceDirectory SpaceDirectory::open_space(const std::filesystem::path& path,
                                          const std::filesystem::path& bundle_directory) {
  FileDescriptor lock = lock_directory(path);
  const std::string authority_path = path / kAuthorityFileName;
  if (!std::filesystem::exists(authority_path)) {
    throw InputError(
        fmt::format("{}: has no {}; create a space with: viewcast init", path.string(), kAuthorityFileName));
  }
  SpaceDirectory space(path, std::move(lock),
                       Authority::parse_pem(read_private_file(authority_path, kMaxFileSize), authority_path),
                       read_ledger(path / kLedgerFileName));
  space.recover_records(bundle_directory);
  return space;
}

void SpaceDirectory::recover_records(const std::filesystem::path& bundle_directory) {
  SignedRecords records = find_signed_records(path_, authority_);
  for (const std::filesystem::path& path : records.invalid_list_paths) {
    if (path == get_revocation_path()) continue;  // The ledger has its serials.
    throw InputError(fmt::format(
        "{}: expected a revocation list that this space's authority signed; replace or remove it", path.string()));
  }
  for (const std::filesystem::path& path : records.foreign_list_paths) {
    warnings_.push_back(fmt::format("{}: ignored, because another authority signed it; remove it", path.string()));
  }
  history_ = AuthorityHistory::load_file(path_);
  SignedRecords bundled_records = find_signed_records(bundle_directory, authority_);
  records.revoked_serials.merge(bundled_records.revoked_serials);
  list_versions_.merge(records.list_versions);
  list_versions_.merge(bundled_records.list_versions);
  for (const auto& [serial, credential] : bundled_records.credentials) {
    if (records.credentials.emplace(serial, credential).second) bundled_credentials_.push_back(credential);
  }
  std::vector<PeerCredential> subjects;
  subjects.reserve(records.credentials.size());
  for (const auto& [serial, credential] : records.credentials) subjects.push_back({credential.get_identity(), serial});
  for (const auto& [identity, serial] : ledger_.merge_records(records.revoked_serials, subjects)) {
    warnings_.push_back(fmt::format(
        "credential {} of {} is now revoked, because that member was revoked or renewed and the ledger was incomplete",
        format_serial(serial), format_identity(identity)));
  }
  if (std::filesystem::exists(path_ / kLimitsFileName)) {
    const CredentialLedger limits = read_ledger(path_ / kLimitsFileName);
    for (const LedgerEntry& entry : limits.get_entries()) subjects.push_back(entry.credential);
  }
  ledger_.restore_limits(subjects);
}

void SpaceDirectory::store_recovered_records() {
  store_ledger(ledger_);
  const std::vector<CredentialSerial> serials = ledger_.list_revoked_serials();
  const std::set revoked_serials(serials.begin(), serials.end());
  for (const Credential& credential : std::exchange(bundled_credentials_, {})) {
    if (!revoked_serials.contains(credential.get_serial())) store_credential(credential);
  }
}

void SpaceDirectory::withdraw_shared_secrets(const std::string& site_name, const CredentialLedger& ledger) {
  if (const std::filesystem::path path = get_token_path(site_name); std::filesystem::remove(path)) {
    sync_parent_directory(path);
    warnings_.push_back(fmt::format("the token of {} works until you write and install new bundles", site_name));
  }
  const std::string token_warning = fmt::format(
      "if {} has an http.token_file that no bundle supplies, replace that token on its gateways", site_name);
  if (std::ranges::count(warnings_, token_warning) == 0) warnings_.push_back(token_warning);
  const Identity browser{Role::kViewer, site_name, 0, kBrowserViewerName};
  const std::string warning =
      "the gateway also held the browsers' credential, which works until: " + format_revoke_command(browser);
  std::erase(warnings_, warning);
  for (const auto& [credential, is_revoked] : ledger.get_entries()) {
    if (!is_revoked && credential.identity == browser) warnings_.push_back(warning);
  }
}

void SpaceDirectory::store_ledger(CredentialLedger ledger) {
  ledger.update_removal_records();
  const std::vector<CredentialSerial> serials = ledger.list_revoked_serials();
  uint64_t version = std::ranges::count_if(serials, is_credential_serial) + 1;
  for (const auto& [earlier_version, serial_count] : list_versions_) {
    version = std::max(version, earlier_version + (serial_count < serials.size() ? 1 : 0));
  }
  list_versions_.emplace(version, serials.size());
  const ByteVector list = authority_.sign_revocation_list(version, serials);
  // The list is written first, so that it has every credential that the ledger calls revoked.
  write_private_file(get_revocation_path(), {reinterpret_cast<const char*>(list.data()), list.size()});
  std::filesystem::permissions(get_revocation_path(),
                               std::filesystem::perms::group_read | std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  // Before the ledger is written, so that the next command completes an interrupted withdrawal.
  for (const auto& [credential, is_revoked] : ledger.get_entries()) {
    if (is_revoked && credential.identity.role == Role::kGateway &&
        !std::ranges::binary_search(stored_revoked_serials_, credential.serial)) {
      withdraw_shared_secrets(credential.identity.site_name, ledger);
    }
  }
  write_private_file(path_ / kLimitsFileName, ledger.format_limits_json());
  write_private_file(path_ / kLedgerFileName, ledger.format_json());
  ledger_ = std::move(ledger);
  stored_revoked_serials_ = serials;
}

void SpaceDirectory::store_credential(const Credential& credential) const {
  const std::filesystem::path path = get_credential_path(credential.get_identity());
  create_private_directory(path.parent_path());
  credential.save_file(path);
}

void SpaceDirectory::issue_credentials(std::span<const Identity> identities) {
  std::vector<Credential> credentials;
  std::vector<PeerCredential> subjects;
  std::vector<Identity> holders(identities.begin(), identities.end());
  ledger_.assign_revocation_ids(holders);
  for (const Identity& holder : holders) {
    const Credential& credential = credentials.emplace_back(authority_.issue_credential(holder));
    subjects.push_back({credential.get_identity(), credential.get_serial()});
  }
  CredentialLedger ledger = ledger_;
  ledger.add_credentials(subjects);
  store_ledger(ledger_);  // The files about to be replaced may be the only record of their credentials.
  try {
    for (const Credential& credential : credentials) store_credential(credential);
    store_ledger(std::move(ledger));
  } catch (const InputError&) {
    // A write can fail after its rename, and the ledger then needs these files.
    if (read_ledger(path_ / kLedgerFileName).get_entries().size() > ledger_.get_entries().size()) throw;
    std::error_code ignored_error;  // open_space() records a file that remains.
    for (const Identity& identity : identities) std::filesystem::remove(get_credential_path(identity), ignored_error);
    throw;
  }
}

Credential SpaceDirectory::derive_guest_credential(const Credential& viewer) const {
  Identity guest = viewer.get_identity();
  if (!authority_.has_issued(viewer)) {
    throw InputError(
        fmt::format("{}: another space issued the credential of {}", path_.string(), format_identity(guest)));
  }
  // A gateway recognizes a guest by its limits, and this one restricts nothing.
  constexpr std::chrono::sys_days kDistantDate = std::chrono::year(3000) / 1 / 1;
  guest.limits.expiry_time = guest.limits.expiry_time.value_or(kDistantDate);
  return authority_.issue_credential(guest, viewer.get_serial());
}

void SpaceDirectory::record_machines(const std::multimap<CredentialSerial, std::string>& addresses) {
  for (const auto& [serial, address] : addresses) history_.add_machine(serial, address);
  history_.store_file(path_);
}

void SpaceDirectory::confirm_token(std::string_view site_name) {
  history_.add_token_file(site_name, read_birth_time_ns(get_token_path(site_name)));
  history_.add_bundled_copy(read_birth_time_ns(path_ / kAuthorityFileName));
  history_.store_file(path_);
}

bool SpaceDirectory::has_confirmed_token(std::string_view site_name) const {
  return history_.has_token_file(site_name, read_birth_time_ns(get_token_path(site_name)));
}

bool SpaceDirectory::is_copied_since(const std::filesystem::path& file) const {
  const int64_t birth_time_ns = read_birth_time_ns(path_ / kAuthorityFileName);
  const auto write_time = std::chrono::file_clock::to_sys(std::filesystem::last_write_time(file));
  return std::chrono::nanoseconds(birth_time_ns) > write_time.time_since_epoch() &&
         !history_.has_bundled_copy(birth_time_ns);
}

void SpaceDirectory::revoke_serials(const std::set<CredentialSerial>& serials) {
  CredentialLedger ledger = ledger_;
  ledger.merge_records(serials, {});
  store_ledger(std::move(ledger));
}

void SpaceDirectory::revoke_members(std::span<const Identity> identities) {
  CredentialLedger ledger = ledger_;
  for (const Identity& identity : identities) {
    if (ledger.revoke_credentials([&](const Identity& holder) { return holder == identity; }) == 0) {
      throw InputError(fmt::format(
          "{}: no credential was issued to {}; if the ledger is from a backup, revoke the serial that a gateway logged",
          path_.string(), format_identity(identity)));
    }
  }
  std::vector<RecordName> member_names;
  std::vector<RecordName> removal_names;
  for (const Identity& member : identities) {
    member_names.push_back(make_member_record_name(member));
    if (member.role == Role::kGateway) removal_names.push_back(make_removal_record_name(member.get_site_id()));
  }
  ledger.add_records(member_names);
  // A gateway that the ledger lacks may have listed the site's current removal record, so it needs a new one.
  ledger.supersede_records(removal_names);
  store_ledger(std::move(ledger));
  for (const Identity& identity : identities) {
    if (identity.role == Role::kGateway) withdraw_shared_secrets(identity.site_name, ledger_);
  }
}

void SpaceDirectory::revoke_site(std::string_view site_name) {
  CredentialLedger ledger = ledger_;
  if (ledger.revoke_credentials([&](const Identity& holder) { return holder.site_name == site_name; }) == 0) {
    throw InputError(fmt::format(R"({}: no credential was issued at site "{}")", path_.string(), site_name));
  }
  const SiteId site = make_site_id(site_name);
  ledger.add_records(std::array{make_site_record_name(site), make_removal_record_name(site)});
  store_ledger(std::move(ledger));
  withdraw_shared_secrets(std::string(site_name), ledger_);
}

std::filesystem::path SpaceDirectory::get_credential_path(const Identity& identity) const {
  const std::string local_name = format_member_name(identity).substr(identity.site_name.size() + 1);
  return path_ / "credentials" / identity.site_name / fmt::format("{}-{}.pem", format_role(identity.role), local_name);
}

std::string SpaceDirectory::format_revoke_command(const Identity& identity) const {
  return fmt::format("viewcast credential revoke {} {}", path_.string(), format_identity(identity));
}

std::vector<Identity> parse_member_names(Role role, std::span<const std::string> names) {
  std::vector<Identity> identities;
  for (const std::string& name : names) {
    const size_t dash = is_named_role(role) ? std::string::npos : name.find('-', name.find('/'));
    const std::optional<Identity> first = parse_identity(role, name.substr(0, dash));
    const std::optional<Identity> last = first && dash != std::string::npos
                                             ? parse_identity(role, first->site_name + "/" + name.substr(dash + 1))
                                             : first;
    if (!last || static_cast<uint32_t>(last->index - first->index) >= kMaxRangeSize) {
      throw InputError(fmt::format(
          R"({} "{}": expected {}; a name has 1 to {} letters, digits, '-', '_' or '.')", format_role(role), name,
          is_named_role(role) ? "SITE/NAME" : fmt::format("SITE/INDEX or SITE/FIRST-LAST (at most {})", kMaxRangeSize),
          kMaxNameLength));
    }
    for (uint32_t index = first->index; index <= last->index; ++index) {
      identities.emplace_back(*first).index = static_cast<uint16_t>(index);
    }
  }
  return identities;
}

}  // namespace viewcast
