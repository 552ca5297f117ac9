#include "daemon/edge_host/edge_settings.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/edge/edge_config.h"
#include "platform/files/read_file.h"
#include "platform/log/log.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

// Beyond the viewers: requests for the page, handshakes, and sessions that are being refused.
constexpr size_t kSpareConnectionCount = 4096;

TicketRules load_ticket_rules(const AudienceConfig& audience) {
  TicketRules rules{.is_public = audience.is_public, .show_name = audience.show_name};
  for (const auto& path : audience.ticket_key_files) {
    const std::string key = load_public_ticket_key(path);
    rules.verifiers.try_emplace(key, key);
  }
  if (!audience.revoked_tickets_file.empty()) rules.revoked_ids = load_revoked_tickets(audience.revoked_tickets_file);
  return rules;
}

ByteVector load_revocation_list(const std::filesystem::path& path, const Credential& credential) {
  if (path.empty()) return {};
  const std::string content = read_file(path, kMaxRevocationListSize);
  ByteVector list(content.begin(), content.end());
  if (!create_tls_security_provider(credential)->verify_revocation_list(list)) {
    throw InputError(path.string() + ": expected a revocation list from the authority of edge.credential");
  }
  return list;
}

}  // namespace

EdgeSettings load_edge_settings(const std::filesystem::path& file_path) {
  const EdgeFile file = load_edge_file(file_path);
  try {
    const Credential credential = Credential::load_file(file.credential_file);
    if (credential.get_identity().role != Role::kEdge) {
      throw InputError(fmt::format("edge.credential = \"{}\": it was issued to {}, not to an edge",
                                   file.credential_file.string(), format_identity(credential.get_identity())));
    }
    size_t address_count = 0;
    for (const AddressTexts::Peer& parent : file.parents) address_count += parent.addresses.size();
    if (address_count > kMaxParentAddressCount) {
      throw InputError(
          fmt::format("parents has {} addresses, and the limit is {}", address_count, kMaxParentAddressCount));
    }
    EdgeSettings settings{file, credential, load_revocation_list(file.revocation_file, credential),
                          load_ticket_rules(file.audience)};
    // An edge keeps as many standbys as viewers.
    const size_t max_connection_count = (2 * file.capacity.max_viewer_count) + kSpareConnectionCount;
    if (file.http) settings.web = load_web_settings(*file.http, max_connection_count);
    return settings;
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file_path.string(), error.what()));
  }
}

EdgeReloader::EdgeReloader(std::filesystem::path file_path, const EdgeSettings& settings)
    : file_path_(std::move(file_path)),
      running_file_(settings.file),
      running_serial_(settings.credential.get_serial()) {}

void EdgeReloader::poll_reload(const std::function<void(const EdgeSettings&)>& apply_settings) {
  if (!reload_.valid() && std::exchange(is_reload_requested_, false)) {
    reply_.connect_to_requester();
    reload_ = std::async(std::launch::async, load_edge_settings, file_path_);
  }
  if (!reload_.valid() || reload_.wait_for(0s) != std::future_status::ready) return;
  std::optional<EdgeSettings> settings;
  try {
    settings.emplace(reload_.get());
    check_reload(running_file_, settings->file);
    if (settings->credential.get_serial() != running_serial_) {
      throw RestartRequiredError(
          fmt::format("the new credential in {} needs a restart", settings->file.credential_file.string()));
    }
  } catch (const std::exception& error) {
    write_log_line("warning: the reload failed, and the previous settings stay in use: {}", error.what());
    return reply_.send_refusal(error);
  }
  apply_settings(*settings);
  reply_.send_confirmation();
}

}  // namespace viewcast
