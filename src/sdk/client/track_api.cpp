// The C API of data tracks.
#include <thread>

#include "platform/runtime/poll_timer.h"
#include "sdk/client/api_errors.h"
#include "sdk/client/caller_abi.h"
#include "sdk/client/socket_host.h"
#include "sdk/client/track_endpoint.h"
#include "sdk/client/track_inspection.h"

using namespace viewcast;  // NOLINT(google-build-using-namespace): the C API is in the global namespace.

namespace {

// Outlasts a handshake or a failover, and a reliable subscriber's request for a message that has missed its deadline.
constexpr Duration kLingerTimeout = 3s;
constexpr Duration kLingerPollInterval = 5ms;

// The strings that a struct of the C API points to.
struct TrackStrings {
  TrackStrings() = default;
  explicit TrackStrings(const DataTrackDescriptor& descriptor)
      : name(descriptor.site_name + "/" + descriptor.name), format(descriptor.format) {}

  std::string name;
  std::string format;
};

}  // namespace

struct viewcast_track_client {  // NOLINT(readability-identifier-naming): a type of the C API.
  explicit viewcast_track_client(const viewcast_track_client_options& options)
      : socket_host(options.connection),
        endpoint(socket_host.get_client_host(), options, [this](TimePoint time) { poll_timer.set_time(time); }) {
    socket_host.start_thread(endpoint);
  }

  SocketHost socket_host;
  PollTimer poll_timer;
  TrackEndpoint endpoint;

  TrackStrings message_strings;
  ByteVector payload;
  viewcast_track_message message{};
  bool is_message_private = false;
  TimePoint message_capture_time;
  std::deque<std::pair<TrackStrings, viewcast_track_info>> tracks;
  std::vector<const viewcast_track_info*> track_pointers;
  std::vector<std::string_view> closed_track_names;  // They point into `tracks`.
  std::vector<std::string> site_names;
  std::vector<const char*> site_name_pointers;
};

viewcast_result viewcast_track_client_create_with_size(const viewcast_track_client_options* options,
                                                       size_t options_size, viewcast_track_client** client) {
  if (options == nullptr || client == nullptr) {
    return report_error(VIEWCAST_ERROR_INVALID_ARGUMENT, "options or client is NULL");
  }
  *client = nullptr;
  const auto create = [&] {
    if (options_size != sizeof *options)
      throw InputError("the program needs a later libviewcast than " VIEWCAST_VERSION);
    *client = std::make_unique<viewcast_track_client>(*options).release();
  };
  return guard_call(create, VIEWCAST_ERROR_CONFIGURATION);
}

void viewcast_track_client_destroy(viewcast_track_client* client) {
  const std::unique_ptr<viewcast_track_client> owner(client);
  if (!owner) return;
  const auto is_delivery_pending = [&] {
    const auto lock = owner->endpoint.lock_state();
    return owner->endpoint.is_delivery_pending(kLingerTimeout);
  };
  while (owner->socket_host.get_thread_error() == nullptr && is_delivery_pending())
    std::this_thread::sleep_for(kLingerPollInterval);
  owner->socket_host.stop_thread();
}

viewcast_result viewcast_track_client_flush(viewcast_track_client* client) {
  return guard_call([&] {
    TrackEndpoint& endpoint = require_argument(client, "client").endpoint;
    auto lock = endpoint.lock_state();
    const TrackPublisher* publisher = endpoint.find_publisher();
    if (publisher == nullptr) return VIEWCAST_OK;
    const uint64_t first_sequence = publisher->get_announced_sequence() + 1;
    const uint64_t last_sequence = publisher->get_last_sequence();
    const TimePoint end_time = endpoint.get_time() + kLingerTimeout;
    while (client->socket_host.get_thread_error() == nullptr && !endpoint.is_replaced() &&
           endpoint.get_time() < end_time &&
           (endpoint.has_unreported_loss(last_sequence) ||
            publisher->has_undelivered_message(first_sequence, last_sequence))) {
      lock.unlock();
      std::this_thread::sleep_for(kLingerPollInterval);
      lock.lock();
    }
    const auto error = endpoint.find_flush_error(last_sequence);
    return error ? report_error(error->result, error->message.c_str()) : VIEWCAST_OK;
  });
}

int64_t viewcast_track_client_get_time_us(viewcast_track_client* client) {
  return client->endpoint.get_api_time_us();
}

viewcast_result viewcast_track_client_get_space_clock(viewcast_track_client* client, int64_t* offset_us,
                                                      int64_t* error_us) {
  return guard_call([&] {
    const auto lock = require_argument(client, "client").endpoint.lock_state();
    const TimePoint now = client->endpoint.get_time();
    const std::optional<ReferenceStamp> stamp = client->endpoint.read_space_clock(now);
    if (!stamp) return VIEWCAST_NO_EVENT;
    require_argument(offset_us, "offset_us") = stamp->capture_time.count() - client->endpoint.to_api_time_us(now);
    require_argument(error_us, "error_us") = (stamp->reference_error + stamp->hop_error).count();
    return VIEWCAST_OK;
  });
}

namespace {

viewcast_result publish_message(viewcast_track_client* client, const void* payload, size_t payload_size,
                                int64_t capture_time_us, int64_t capture_time_error_us, bool is_private) {
  return guard_call([&] {
    check_array("payload", payload, payload_size, kMaxDataMessageSize);
    auto lock = require_argument(client, "client").endpoint.lock_state();
    const auto error = client->endpoint.publish_message({static_cast<const uint8_t*>(payload), payload_size},
                                                        capture_time_us, capture_time_error_us, is_private);
    lock.unlock();
    if (error) return report_error(error->result, error->message.c_str());
    client->socket_host.run_turn();
    return VIEWCAST_OK;
  });
}

}  // namespace

viewcast_result viewcast_track_client_publish_message(viewcast_track_client* client, const void* payload,
                                                      size_t payload_size, int64_t capture_time_us) {
  return viewcast_track_client_publish_message_with_error(client, payload, payload_size, capture_time_us, 0);
}

viewcast_result viewcast_track_client_publish_message_with_error(viewcast_track_client* client, const void* payload,
                                                                 size_t payload_size, int64_t capture_time_us,
                                                                 int64_t capture_time_error_us) {
  return publish_message(client, payload, payload_size, capture_time_us, capture_time_error_us, /*is_private=*/false);
}

namespace {

viewcast_result set_subscriptions(viewcast_track_client* client, const char* const* tracks, size_t track_count,
                                  DataDeliveryMode mode, Duration backlog = {}) {
  return guard_call([&] {
    check_array("tracks", static_cast<const void*>(tracks), track_count, kMaxDataTrackCount);
    std::vector<std::string> patterns;
    for (const char* track : std::span(tracks, track_count)) patterns.emplace_back(&require_argument(track, "a track"));
    auto lock = require_argument(client, "client").endpoint.lock_state();
    const TimePoint start_time = client->endpoint.get_time() - backlog;
    if (const auto error = client->endpoint.get_subscriber().set_patterns(start_time, patterns, mode))
      throw InputError(*error);
    client->endpoint.update_poll_time();
    lock.unlock();
    client->socket_host.request_advance();
  });
}

viewcast_track_gap get_gap(const DataMessage& message) {
  if (!message.is_gap()) return VIEWCAST_TRACK_GAP_NONE;
  return message.gap_reason == DataGapReason::kWithheld ? VIEWCAST_TRACK_GAP_WITHHELD : VIEWCAST_TRACK_GAP_LOST;
}

}  // namespace

viewcast_result viewcast_track_client_set_subscriptions(viewcast_track_client* client, const char* const* tracks,
                                                        size_t track_count) {
  return set_subscriptions(client, tracks, track_count, DataDeliveryMode::kLive);
}

viewcast_result viewcast_track_client_set_reliable_subscriptions(viewcast_track_client* client,
                                                                 const char* const* tracks, size_t track_count) {
  return set_subscriptions(client, tracks, track_count, DataDeliveryMode::kReliable);
}

viewcast_result viewcast_track_client_list_tracks(viewcast_track_client* client,
                                                  const viewcast_track_info* const** tracks, size_t* track_count) {
  return guard_call([&] {
    const auto lock = require_argument(client, "client").endpoint.lock_state();
    const std::optional<DataCatalog>& catalog = client->endpoint.get_subscriber().get_catalog();
    client->tracks.clear();
    client->track_pointers.clear();
    client->closed_track_names.clear();
    for (const DataRoute& route : catalog ? std::span(catalog->routes) : std::span<const DataRoute>()) {
      auto& [strings, info] = client->tracks.emplace_back(TrackStrings(route.descriptor), viewcast_track_info{});
      info = {.track = strings.name.c_str(),
              .format = strings.format.c_str(),
              .bits_per_second = route.descriptor.bits_per_second,
              .messages_per_second = route.descriptor.messages_per_second,
              .state = static_cast<viewcast_track_state>(route.state),
              .route_delay_us = route.delay.count(),
              .idle_report_time_us = INT64_MIN};
      const DataProgress progress = client->endpoint.get_subscriber().get_progress(route.descriptor.get_id());
      info.pending_message_count = progress.pending_message_count;
      info.complete_time_us =
          progress.complete_time == kDistantPast ? INT64_MIN : client->endpoint.to_api_time_us(progress.complete_time);
      if (const auto report = client->endpoint.get_subscriber().find_idle_report(route.descriptor.get_id())) {
        info.idle_report_time_us = client->endpoint.to_api_time_us(report->time);
        info.idle_report_epoch = report->epoch;
        info.idle_report_sequence = report->last_sequence;
      }
      client->track_pointers.push_back(&info);
      if (route.descriptor.is_closed) client->closed_track_names.push_back(strings.name);
    }
    require_argument(tracks, "tracks") = client->track_pointers.data();
    require_argument(track_count, "track_count") = client->track_pointers.size();
    return catalog ? VIEWCAST_OK : VIEWCAST_NO_EVENT;
  });
}

viewcast_result viewcast_track_client_list_unreachable_sites(viewcast_track_client* client,
                                                             const char* const** site_names, size_t* site_count) {
  return guard_call([&] {
    const auto lock = require_argument(client, "client").endpoint.lock_state();
    const std::optional<DataCatalog>& catalog = client->endpoint.get_subscriber().get_catalog();
    client->site_names = catalog ? catalog->unreachable_site_names : std::vector<std::string>();
    client->site_name_pointers.clear();
    for (const std::string& name : client->site_names) client->site_name_pointers.push_back(name.c_str());
    require_argument(site_names, "site_names") = client->site_name_pointers.data();
    require_argument(site_count, "site_count") = client->site_name_pointers.size();
    return catalog ? VIEWCAST_OK : VIEWCAST_NO_EVENT;
  });
}

const char* viewcast_get_track_state_name(viewcast_track_state state) {
  return get_state_name(static_cast<DataTrackState>(state));
}

const char* viewcast_get_track_gap_name(viewcast_track_gap gap) {
  if (gap == VIEWCAST_TRACK_GAP_NONE) return "none";
  return get_gap_name(gap == VIEWCAST_TRACK_GAP_WITHHELD ? DataGapReason::kWithheld : DataGapReason::kLost);
}

viewcast_result viewcast_track_client_poll(viewcast_track_client* client, const viewcast_track_message** message) {
  return guard_call([&] {
    require_argument(message, "message") = nullptr;
    TrackEndpoint& endpoint = require_argument(client, "client").endpoint;
    const auto lock = endpoint.lock_state();
    std::optional<DataDelivery> delivery = endpoint.get_subscriber().poll_message(endpoint.get_time());
    endpoint.update_poll_time();
    if (!delivery) return VIEWCAST_NO_EVENT;
    const CaptureTiming& timing = delivery->message.timing;
    const Duration error = compute_max_capture_error(timing);
    client->message_strings = TrackStrings(delivery->descriptor);
    client->payload = std::move(delivery->message.payload);
    client->message = {.track = client->message_strings.name.c_str(),
                       .format = client->message_strings.format.c_str(),
                       .payload = client->payload.data(),
                       .payload_size = client->payload.size(),
                       .epoch = delivery->message.epoch,
                       .sequence = delivery->message.sequence,
                       .capture_time_us = delivery->message.is_gap() ? 0 : endpoint.to_api_time_us(timing.capture_time),
                       .capture_time_error_us = error.count(),
                       .is_deadline_verified = !delivery->is_late,
                       .bits_per_second = delivery->descriptor.bits_per_second,
                       .messages_per_second = delivery->descriptor.messages_per_second,
                       .is_late = delivery->is_late,
                       .gap = get_gap(delivery->message),
                       .gap_message_count = delivery->message.gap_message_count};
    client->is_message_private = delivery->message.is_private;
    client->message_capture_time = timing.capture_time;
    *message = &client->message;
    return VIEWCAST_OK;
  });
}

viewcast_result viewcast_track_client_wait(viewcast_track_client* client, int64_t timeout_us) {
  return guard_call([&] {
    const bool is_due = require_argument(client, "client").poll_timer.wait_until_readable(Duration(timeout_us));
    return is_due ? VIEWCAST_OK : VIEWCAST_NO_EVENT;
  });
}

int viewcast_track_client_get_file_descriptor(viewcast_track_client* client) {
  return client->poll_timer.get_file_descriptor();
}

const char* viewcast_track_client_get_connection_error(viewcast_track_client* client) {
  if (const char* error = client->socket_host.get_thread_error()) return error;
  const auto lock = client->endpoint.lock_state();
  if (client->endpoint.is_replaced()) return kReplacedMessage;
  if (client->endpoint.is_connected()) return nullptr;
  const char* error = client->endpoint.get_connection_error();
  return error != nullptr ? error : "no active gateway answers";
}

Duration viewcast::get_space_deadline(viewcast_track_client& client) {
  const auto lock = client.endpoint.lock_state();
  return client.endpoint.get_space_deadline();
}

bool viewcast::is_site_off_air(viewcast_track_client& client) {
  const auto lock = client.endpoint.lock_state();
  return client.endpoint.is_off_air();
}

InputPrivacy viewcast::poll_input_privacy(viewcast_track_client& client, Duration input_time,
                                          std::optional<uint16_t> camera_index) {
  auto lock = client.endpoint.lock_state();
  const InputPrivacy privacy = client.endpoint.poll_input_privacy(input_time, camera_index);
  lock.unlock();
  if (privacy == InputPrivacy::kUndecided) client.socket_host.run_turn();
  return privacy;
}

uint64_t viewcast::count_unacknowledged_messages(viewcast_track_client& client) {
  const auto lock = client.endpoint.lock_state();
  return client.endpoint.count_unacknowledged_messages();
}

uint64_t viewcast::count_undelivered_messages(viewcast_track_client& client) {
  const auto lock = client.endpoint.lock_state();
  return client.endpoint.count_undelivered_messages();
}

bool viewcast::is_last_message_private(viewcast_track_client& client) {
  return client.is_message_private;
}

TimePoint viewcast::get_last_message_capture_time(viewcast_track_client& client) {
  return client.message_capture_time;
}

viewcast_result viewcast::publish_private_message(viewcast_track_client& client, ByteSpan payload,
                                                  int64_t capture_time_us, int64_t capture_time_error_us) {
  return publish_message(&client, payload.data(), payload.size(), capture_time_us, capture_time_error_us,
                         /*is_private=*/true);
}

viewcast_result viewcast::set_backdated_subscriptions(viewcast_track_client& client,
                                                      std::span<const char* const> tracks, Duration backlog) {
  return set_subscriptions(&client, tracks.data(), tracks.size(), DataDeliveryMode::kReliable, backlog);
}

std::vector<std::string> viewcast::list_silent_sites(viewcast_track_client& client) {
  const auto lock = client.endpoint.lock_state();
  const std::optional<DataCatalog>& catalog = client.endpoint.get_subscriber().get_catalog();
  return catalog ? catalog->silent_site_names : std::vector<std::string>();
}

std::vector<viewcast::AbsentSite> viewcast::list_absent_sites(viewcast_track_client& client) {
  const auto lock = client.endpoint.lock_state();
  const std::optional<DataCatalog>& catalog = client.endpoint.get_subscriber().get_catalog();
  return catalog ? catalog->absent_sites : std::vector<AbsentSite>();
}

bool viewcast::is_listed_track_closed(viewcast_track_client& client, std::string_view track_name) {
  return std::ranges::count(client.closed_track_names, track_name) > 0;
}
