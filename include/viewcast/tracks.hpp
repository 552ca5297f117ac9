// A thin C++17 wrapper of tracks.h, which documents every call and struct.
#ifndef VIEWCAST_TRACKS_HPP
#define VIEWCAST_TRACKS_HPP

#include "viewcast/tracks.h"
#include "viewcast/viewcast.hpp"

namespace viewcast {
inline namespace sdk {

struct SpaceClock {
  int64_t offset_us = 0;
  int64_t error_us = 0;
};

class TrackClient {
 public:
  // options.connection is ignored.
  explicit TrackClient(const ConnectionOptions& connection, const viewcast_track_client_options& options = {})
      : handle_(detail::create_handle(viewcast_track_client_create, connection, options),
                viewcast_track_client_destroy) {}

  [[nodiscard]] int64_t get_time_us() const { return viewcast_track_client_get_time_us(get_handle()); }
  [[nodiscard]] std::optional<SpaceClock> get_space_clock() const {
    SpaceClock clock;
    if (!detail::check_result(viewcast_track_client_get_space_clock(get_handle(), &clock.offset_us, &clock.error_us))) {
      return std::nullopt;
    }
    return clock;
  }
  void publish_message(const void* payload, size_t payload_size, int64_t capture_time_us,
                       int64_t capture_time_error_us = 0) {
    detail::check_result(viewcast_track_client_publish_message_with_error(get_handle(), payload, payload_size,
                                                                          capture_time_us, capture_time_error_us));
  }
  // The destructor cannot report lost messages, so a publisher calls this first.
  void flush_messages() { detail::check_result(viewcast_track_client_flush(get_handle())); }
  void set_subscriptions(const std::vector<std::string>& tracks) {
    const std::vector<const char*> names = detail::get_c_strings(tracks);
    detail::check_result(viewcast_track_client_set_subscriptions(get_handle(), names.data(), names.size()));
  }
  void set_reliable_subscriptions(const std::vector<std::string>& tracks) {
    const std::vector<const char*> names = detail::get_c_strings(tracks);
    detail::check_result(viewcast_track_client_set_reliable_subscriptions(get_handle(), names.data(), names.size()));
  }
  // The tracks' pointers are valid until the next call.
  std::optional<std::vector<viewcast_track_info>> list_tracks() {
    const viewcast_track_info* const* tracks = nullptr;
    size_t track_count = 0;
    if (!detail::check_result(viewcast_track_client_list_tracks(get_handle(), &tracks, &track_count))) {
      return std::nullopt;
    }
    std::vector<viewcast_track_info> result(track_count);
    for (size_t index = 0; index < track_count; ++index) result[index] = *tracks[index];
    return result;
  }
  std::optional<std::vector<std::string>> list_unreachable_sites() {
    const char* const* names = nullptr;
    size_t site_count = 0;
    if (!detail::check_result(viewcast_track_client_list_unreachable_sites(get_handle(), &names, &site_count))) {
      return std::nullopt;
    }
    return std::vector<std::string>(names, names + site_count);
  }
  // Null if there is none. The message is valid until the next call.
  const viewcast_track_message* poll_message() {
    const viewcast_track_message* message = nullptr;
    detail::check_result(viewcast_track_client_poll(get_handle(), &message));
    return message;
  }
  // Returns whether poll_message is due.
  bool wait_for(std::chrono::microseconds timeout) {
    return detail::check_result(viewcast_track_client_wait(get_handle(), timeout.count()));
  }
  [[nodiscard]] int get_file_descriptor() const { return viewcast_track_client_get_file_descriptor(get_handle()); }
  [[nodiscard]] const char* get_connection_error() const {
    return viewcast_track_client_get_connection_error(get_handle());
  }
  [[nodiscard]] viewcast_track_client* get_handle() const { return handle_.get(); }

 private:
  std::unique_ptr<viewcast_track_client, void (*)(viewcast_track_client*)> handle_;
};

}  // namespace sdk
}  // namespace viewcast

#endif
