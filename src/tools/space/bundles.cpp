#include "tools/space/bundles.h"

#include <fmt/format.h>

#include "core/base/error.h"
#include "daemon/config/layout_check.h"
#include "platform/files/read_file.h"
#include "platform/security/private_file.h"
#include "tools/space/bundle_directory.h"
#include "tools/space/space_directory.h"
#include "tools/space/space_file.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

// The only directory to which the systemd service can write.
constexpr const char* kInstalledRevocationPath = "/var/lib/viewcast/revocations.crl";
constexpr size_t kMaxTokenFileSize = 4096;

fs::path get_gateway_bundle_path(std::string_view site_name, uint16_t index) {
  return fmt::format("gateways/{}-gateway-{}", site_name, index);
}

std::map<Identity, CredentialSerial> list_valid_credentials(const SpaceDirectory& directory) {
  std::map<Identity, CredentialSerial> serials;
  for (const auto& [credential, is_revoked] : directory.get_ledger().get_entries()) {
    if (!is_revoked) serials.emplace(credential.identity, credential.serial);
  }
  return serials;
}

void issue_missing_credentials(const SpaceFile& space, SpaceDirectory& directory, BundleReport& report) {
  std::map<Identity, CredentialSerial> unlisted = list_valid_credentials(directory);
  std::map<Identity, ViewerLimits> last_limits;
  for (const auto& [credential, is_revoked] : directory.get_ledger().get_entries()) {
    last_limits[credential.identity] = credential.identity.limits;
  }
  std::vector<Identity> new_members;
  for (Identity member : list_members(space)) {
    // The space file states no limits, so a renewal keeps those of the member's last credential.
    const auto valid_credential = unlisted.extract(member);
    member.limits = valid_credential ? valid_credential.key().limits : last_limits[member];
    if (!valid_credential) new_members.push_back(member);
    if (!member.limits.expiry_time) continue;
    report.warnings.push_back(
        fmt::format("the access of {0} {4} at {1}; to lift that limit, run: {2} && viewcast credential issue {3} {0}",
                    format_identity(member), format_utc_time(*member.limits.expiry_time),
                    directory.format_revoke_command(member), directory.get_revocation_path().parent_path().string(),
                    member.limits.is_expired(read_wall_time()) ? "ended" : "ends"));
  }
  if (!new_members.empty()) directory.issue_credentials(new_members);
  report.issued_credential_count = new_members.size();
  for (const auto& [identity, serial] : unlisted) {
    if (identity.limits.expiry_time) continue;  // A guest, whose access ends by itself.
    report.warnings.push_back(fmt::format("{} is not in the space file, but has access until: {}",
                                          format_identity(identity), directory.format_revoke_command(identity)));
  }
}

// By site name.
std::map<std::string, std::string> read_bundled_tokens(const SpaceFile& space, const fs::path& output_directory) {
  std::map<std::string, std::string> tokens;
  for (const SiteDescription& site : space.sites) {
    const std::string& site_name = site.file.gateway.layout.site_name;
    const fs::path path = output_directory / get_gateway_bundle_path(site_name, 0) / "token";
    if (fs::exists(path)) tokens[site_name] = read_file(path, kMaxTokenFileSize);
  }
  return tokens;
}

// A token that an earlier run replaced is from a backup.
void recover_tokens(const std::map<std::string, std::string>& bundled_tokens, const SpaceHistory& history,
                    const SpaceDirectory& directory) {
  for (const auto& [site_name, bundled_token] : bundled_tokens) {
    const fs::path path = directory.get_token_path(site_name);
    if (!fs::exists(path) || !history.has_replaced_token(site_name, read_private_file(path, kMaxTokenFileSize)))
      continue;
    fs::remove(path);
    if (!history.has_replaced_token(site_name, bundled_token)) write_private_file(path, bundled_token);
  }
}

// False if the site's token may be from a backup. Release 0.3.0 recorded no replaced tokens, so one that differs from
// the bundled token must be newer than that, and not just a copy that a restore has made since.
bool is_token_current(const std::string& site_name, const SpaceDirectory& directory, const fs::path& output_directory) {
  const fs::path path = directory.get_token_path(site_name);
  const fs::path bundled_path = output_directory / get_gateway_bundle_path(site_name, 0) / "token";
  if (!fs::exists(bundled_path)) return directory.has_confirmed_token(site_name);
  if (read_file(bundled_path, kMaxTokenFileSize) == read_private_file(path, kMaxTokenFileSize)) return true;
  return fs::last_write_time(path) >= fs::last_write_time(bundled_path) && !directory.is_copied_since(bundled_path);
}

void remove_unconfirmed_tokens(const SpaceFile& space, const fs::path& output_directory,
                               const SpaceDirectory& directory, BundleReport& report) {
  for (const SiteDescription& site : space.sites) {
    const std::string& site_name = site.file.gateway.layout.site_name;
    const fs::path path = directory.get_token_path(site_name);
    if (!fs::exists(path) || is_token_current(site_name, directory, output_directory)) continue;
    fs::remove(path);
    report.warnings.push_back(
        fmt::format("site {} has a new token, because {} may be from a backup and no bundle confirms it; install the "
                    "bundles of all its gateways",
                    site_name, path.string()));
  }
}

class BundleBuilder {
 public:
  BundleBuilder(const SpaceFile& space, const SpaceDirectory& directory)
      : space_(space),
        directory_(directory),
        serials_(list_valid_credentials(directory)),
        revocation_list_(read_file(directory.get_revocation_path(), kMaxRevocationListSize)) {
    for (const auto& [credential, is_revoked] : directory.get_ledger().get_entries()) {
      const Identity& identity = credential.identity;
      if (is_revoked && identity.role == Role::kGateway) sites_with_revoked_gateway_.insert(identity.site_name);
    }
  }

  BundleFiles build_files() {
    for (const SiteDescription& site : space_.sites) {
      for (size_t index = 0; index < site.listen_addresses.size(); ++index)
        add_gateway(site, static_cast<uint16_t>(index));
      for (const Identity& client : site.clients) add_client(site, client);
    }
    if (!credential_errors_.empty()) throw InputError(fmt::format("{}", fmt::join(credential_errors_, "\n")));
    return std::move(files_);
  }

 private:
  void add_gateway(const SiteDescription& site, uint16_t index) {
    const Identity identity{Role::kGateway, site.file.gateway.layout.site_name, index};
    const fs::path bundle = get_gateway_bundle_path(identity.site_name, index);
    const auto add_file = [&](const char* name, std::string content) {
      files_[bundle / name] = std::move(content);
      return name;
    };
    GatewayFile file = make_gateway_file(space_, site, index);
    file.credential_file = add_file("gateway.pem", read_credential(identity));
    file.revocation_file = kInstalledRevocationPath;
    if (file.http && site.serves_browsers) {
      file.http->viewer_credential_file =
          add_file("browser.pem", read_credential({Role::kViewer, identity.site_name, 0, kBrowserViewerName}));
    }
    if (file.http && file.http->token_file.empty() &&
        (!file.http->tls_certificate_file.empty() || !file.http->trusted_proxies.empty())) {
      file.http->token_file = add_file("token", read_or_create_token(identity));
    }
    add_file("revocations.crl", revocation_list_);
    add_file("gateway.toml",
             "# Generated by `viewcast bundle`. Make changes in the space file.\n" + format_gateway_file(file));
  }

  void add_client(const SiteDescription& site, const Identity& client) {
    const fs::path bundle = fs::path("clients") / client.site_name / directory_.get_credential_path(client).stem();
    files_[bundle / "credential.pem"] = read_credential(client);
    // Clients trust only their site's gateways, so no other revocation needs to change their bundles.
    if (sites_with_revoked_gateway_.contains(client.site_name)) files_[bundle / "revocations.crl"] = revocation_list_;
    files_[bundle / "options"] = fmt::format("--gateway {} --credential credential.pem\n",
                                             fmt::join(site.file.addresses.site_gateways, " --gateway "));
  }

  std::string read_credential(const Identity& identity) {
    const fs::path path = directory_.get_credential_path(identity);
    if (fs::exists(path)) {
      const Credential credential = Credential::load_file(path);
      if (credential.get_serial() == serials_.at(identity)) return credential.get_pem_text();
    }
    credential_errors_.insert(
        fmt::format("{}: expected the valid credential of {}; restore the file, or have it replaced after: {}",
                    path.string(), format_identity(identity), directory_.format_revoke_command(identity)));
    return {};
  }

  // The gateways of a site share it, so that a browser can fail over.
  [[nodiscard]] std::string read_or_create_token(const Identity& gateway) const {
    const fs::path path = directory_.get_token_path(gateway.site_name);
    if (!fs::exists(path)) {
      create_private_directory(path.parent_path());
      write_private_file(path, generate_random_text() + "\n");
    }
    return read_private_file(path, kMaxTokenFileSize);
  }

  const SpaceFile& space_;
  const SpaceDirectory& directory_;
  std::map<Identity, CredentialSerial> serials_;
  std::string revocation_list_;
  std::set<std::string> sites_with_revoked_gateway_;
  BundleFiles files_;
  std::set<std::string> credential_errors_;
};

}  // namespace

BundleReport write_bundles(const BundleOptions& options) {
  const SpaceFile space = load_space_file(options.space_file);
  BundleReport report{.is_authority_new = !SpaceDirectory::has_space(options.space_directory)};
  if (report.is_authority_new && BundleDirectory(options.output_directory).has_files()) {
    throw InputError(
        fmt::format("{}: is missing, but {} has bundles of an earlier authority; restore the directory, or "
                    "remove the bundles to start a new space",
                    options.space_directory.string(), options.output_directory.string()));
  }
  SpaceDirectory directory = report.is_authority_new
                                 ? SpaceDirectory::create_space(options.space_directory, "space")
                                 : SpaceDirectory::open_space(options.space_directory, options.output_directory);
  directory.store_recovered_records();
  report.warnings = directory.get_warnings();
  SpaceHistory history = SpaceHistory::load_file(options.output_directory);
  const std::map<std::string, std::string> bundled_tokens = read_bundled_tokens(space, options.output_directory);
  recover_tokens(bundled_tokens, history, directory);
  remove_unconfirmed_tokens(space, options.output_directory, directory, report);
  issue_missing_credentials(space, directory, report);
  const BundleFiles files = BundleBuilder(space, directory).build_files();
  for (const SiteDescription& site : space.sites) {
    const std::string& site_name = site.file.gateway.layout.site_name;
    if (fs::exists(directory.get_token_path(site_name))) directory.confirm_token(site_name);
  }
  for (const auto& [site_name, token] : bundled_tokens) {
    const auto file = files.find(get_gateway_bundle_path(site_name, 0) / "token");
    if (file != files.end() && file->second != token) history.add_replaced_token(site_name, token);
  }
  history.store_file(options.output_directory);
  for (const fs::path& bundle : BundleDirectory(options.output_directory).store_files(files)) {
    report.changed_bundles.push_back(options.output_directory / bundle);
  }
  for (const SiteDescription& site : space.sites) {
    const SiteLayout& layout = site.file.gateway.layout;
    if (const auto problem = find_layout_problem(layout)) {
      report.warnings.push_back(
          fmt::format("site {}: {}; {}", layout.site_name, problem->description, problem->remedy));
    }
  }
  return report;
}

}  // namespace viewcast
