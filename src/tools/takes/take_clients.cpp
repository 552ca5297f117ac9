#include "tools/takes/take_clients.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/error.h"
#include "platform/security/credential.h"
#include "tools/stream_io/stream_commands.h"

namespace viewcast::takes {
namespace {

constexpr Duration kMaxSubscriptionDelay = 1s;

}  // namespace

std::string check_track_credential(const std::string& credential_path, std::string_view track_name) {
  const Identity identity = Credential::load_file(credential_path).get_identity();
  if (identity.role != Role::kTrack || identity.viewer_name != track_name) {
    throw InputError(fmt::format("--credential {} is that of {}, expected track {}/{}", credential_path,
                                 format_identity(identity), identity.site_name, track_name));
  }
  return identity.site_name;
}

TrackClient create_publisher(const TakeConnection& connection, uint32_t bits_per_second) {
  return create_client<TrackClient>(
      {connection.viewer.gateway_addresses, connection.track_credential_path},
      viewcast_track_client_options{.format = "json", .bits_per_second = bits_per_second, .messages_per_second = 10});
}

TrackClient create_subscriber(const ConnectionOptions& viewer, std::span<const char* const> track_names) {
  const Identity identity = Credential::load_file(viewer.credential_path).get_identity();
  if (identity.role != Role::kViewer) {
    throw InputError(fmt::format("--viewer-credential {} is that of {}, expected a viewer's", viewer.credential_path,
                                 format_identity(identity)));
  }
  auto client = create_client<TrackClient>(viewer, viewcast_track_client_options{});
  std::vector<std::string> patterns;
  for (const char* name : track_names) patterns.push_back(fmt::format("*/{}", name));
  client.set_reliable_subscriptions(patterns);
  return client;
}

Duration compute_subscription_delay(std::span<const viewcast_track_info> tracks) {
  std::optional<Duration> delay;
  for (const viewcast_track_info& track : tracks) {
    if (is_status_track(track.track) && track.state != VIEWCAST_TRACK_OFF_AIR)
      delay = std::min(delay.value_or(Duration::max()), Duration(track.route_delay_us));
  }
  return std::min(3 * delay.value_or(0us), kMaxSubscriptionDelay);
}

bool is_status_track(std::string_view track_name) {
  return track_name.substr(track_name.find('/') + 1) == kStatusTrackName;
}

TakeMessage parse_take_message(const viewcast_track_message& message) {
  return parse_take_message({static_cast<const uint8_t*>(message.payload), message.payload_size});
}

bool StatusFilter::accept_status(const viewcast_track_message& track_message, const TakeMessage& message) {
  const bool follows_private_status = private_track_names_.erase(track_message.track) > 0;
  if (message.is_private) private_track_names_.emplace(track_message.track);
  return message.status && (message.is_private || !follows_private_status);
}

std::string describe_status(const PartStatus& status) {
  std::string text = get_phase_name(status.phase);
  if (!status.take_name.empty()) text += fmt::format(" {}", status.take_name);
  if (!status.summary.empty()) text += fmt::format(": {}", status.summary);
  return status.problem.empty() ? text : fmt::format("{}; {}", text, status.problem);
}

}  // namespace viewcast::takes
