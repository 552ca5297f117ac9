// A thin C++17 wrapper of viewcast.h: handles own themselves, and errors are exceptions. The C header documents every
// call and struct.
#ifndef VIEWCAST_VIEWCAST_HPP
#define VIEWCAST_VIEWCAST_HPP

#include <chrono>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "viewcast/viewcast.h"

namespace viewcast {
inline namespace sdk {

class Error : public std::runtime_error {
 public:
  explicit Error(viewcast_result result) : std::runtime_error(viewcast_get_last_error()), result_(result) {}
  [[nodiscard]] viewcast_result get_result() const { return result_; }

 private:
  viewcast_result result_;
};

struct ConnectionOptions {
  std::vector<std::string> gateway_addresses;
  std::string credential_path;
};

namespace detail {

// Returns false for VIEWCAST_NO_EVENT.
inline bool check_result(viewcast_result result) {
  if (result < 0) throw Error(result);
  return result == VIEWCAST_OK;
}

inline std::vector<const char*> get_c_strings(const std::vector<std::string>& strings) {
  std::vector<const char*> pointers;
  pointers.reserve(strings.size());
  for (const std::string& text : strings) pointers.push_back(text.c_str());
  return pointers;
}

template <typename Handle, typename Options>
Handle* create_handle(viewcast_result (*create)(const Options*, Handle**), const ConnectionOptions& connection,
                      Options options) {
  const std::vector<const char*> addresses = get_c_strings(connection.gateway_addresses);
  options.connection = {addresses.data(), addresses.size(), connection.credential_path.c_str()};
  Handle* handle = nullptr;
  check_result(create(&options, &handle));
  return handle;
}

}  // namespace detail

class Publisher {
 public:
  explicit Publisher(const ConnectionOptions& connection, double frames_per_second = 0)
      : Publisher(connection, make_options(frames_per_second)) {}
  // options.connection is ignored.
  Publisher(const ConnectionOptions& connection, const viewcast_publisher_options& options)
      : handle_(detail::create_handle(viewcast_publisher_create, connection, options), viewcast_publisher_destroy) {}

  [[nodiscard]] int64_t get_time_us() const { return viewcast_publisher_get_time_us(get_handle()); }
  int64_t take_tick_us() { return viewcast_publisher_take_tick_us(get_handle()); }
  void wait_until(int64_t time_us) const { viewcast_publisher_wait_until(get_handle(), time_us); }
  bool take_keyframe_request() { return viewcast_publisher_take_keyframe_request(get_handle()); }
  bool take_keyframe_request(size_t layer_index) {
    return viewcast_publisher_take_layer_keyframe_request(get_handle(), layer_index);
  }
  [[nodiscard]] viewcast_layer_advice get_layer_advice(size_t layer_index) const {
    viewcast_layer_advice advice{};
    detail::check_result(viewcast_publisher_get_layer_advice(get_handle(), layer_index, &advice));
    return advice;
  }
  bool select_exposure(int64_t capture_time_us) {
    bool is_selected = false;
    detail::check_result(viewcast_publisher_select_exposure(get_handle(), capture_time_us, &is_selected));
    return is_selected;
  }
  void set_lookahead(int64_t lookahead_us) {
    detail::check_result(viewcast_publisher_set_lookahead(get_handle(), lookahead_us));
  }
  void publish_frame(const viewcast_outgoing_frame& frame) {
    detail::check_result(viewcast_publisher_publish_frame(get_handle(), &frame));
  }
  [[nodiscard]] viewcast_publisher_status get_status() const {
    viewcast_publisher_status status{};
    detail::check_result(viewcast_publisher_get_status(get_handle(), &status));
    return status;
  }
  [[nodiscard]] const char* get_connection_error() const {
    return viewcast_publisher_get_connection_error(get_handle());
  }
  [[nodiscard]] viewcast_publisher* get_handle() const { return handle_.get(); }

 private:
  static viewcast_publisher_options make_options(double frames_per_second) {
    viewcast_publisher_options options{};
    options.frames_per_second = frames_per_second;
    return options;
  }

  std::unique_ptr<viewcast_publisher, void (*)(viewcast_publisher*)> handle_;
};

class Viewer {
 public:
  // An empty `ranker` selects the default.
  explicit Viewer(const ConnectionOptions& connection, const std::string& ranker = {})
      : Viewer(connection, make_options(ranker)) {}
  // options.connection is ignored. As a template it leaves Viewer(connection, {}) to the other constructor.
  template <typename = void>
  Viewer(const ConnectionOptions& connection, const viewcast_viewer_options& options)
      : handle_(detail::create_handle(viewcast_viewer_create, connection, options), viewcast_viewer_destroy) {}

  [[nodiscard]] int64_t get_time_us() const { return viewcast_viewer_get_time_us(get_handle()); }
  void set_ranking(const std::vector<std::string>& streams) {
    const std::vector<const char*> names = detail::get_c_strings(streams);
    detail::check_result(viewcast_viewer_set_ranking(get_handle(), names.data(), names.size()));
  }
  void set_pose(const viewcast_viewpoint& viewpoint) {
    detail::check_result(viewcast_viewer_set_pose(get_handle(), &viewpoint));
  }
  void set_layout(const std::vector<viewcast_site_layout>& sites) {
    detail::check_result(viewcast_viewer_set_layout(get_handle(), sites.data(), sites.size()));
  }
  // Empty until the layout has arrived. The sites' pointers are valid until the next call.
  std::vector<viewcast_site_layout> get_layout() {
    const viewcast_site_layout* sites = nullptr;
    size_t site_count = 0;
    detail::check_result(viewcast_viewer_get_layout(get_handle(), &sites, &site_count));
    return {sites, sites + site_count};
  }
  std::optional<float> get_stage_yaw(const std::string& site_name) {
    float yaw_radians = 0;
    const viewcast_result result = viewcast_viewer_get_stage_yaw(get_handle(), site_name.c_str(), &yaw_radians);
    return detail::check_result(result) ? std::optional(yaw_radians) : std::nullopt;
  }
  void set_layer_limit(const std::string& stream, size_t max_layer_count) {
    detail::check_result(viewcast_viewer_set_layer_limit(get_handle(), stream.c_str(), max_layer_count));
  }
  void request_keyframe(const std::string& stream, size_t layer_index) {
    detail::check_result(viewcast_viewer_request_keyframe(get_handle(), stream.c_str(), layer_index));
  }
  // The event's pointers are valid until the next call.
  std::optional<viewcast_event> poll_event() {
    viewcast_event event{};
    if (!detail::check_result(viewcast_viewer_poll(get_handle(), &event))) return std::nullopt;
    return event;
  }
  // Returns whether poll_event is due.
  bool wait_for(std::chrono::microseconds timeout) {
    return detail::check_result(viewcast_viewer_wait(get_handle(), timeout.count()));
  }
  [[nodiscard]] int get_file_descriptor() const { return viewcast_viewer_get_file_descriptor(get_handle()); }
  [[nodiscard]] viewcast_viewer_status get_status() const {
    viewcast_viewer_status status{};
    detail::check_result(viewcast_viewer_get_status(get_handle(), &status));
    return status;
  }
  [[nodiscard]] const char* get_connection_error() const { return viewcast_viewer_get_connection_error(get_handle()); }
  [[nodiscard]] viewcast_viewer* get_handle() const { return handle_.get(); }

 private:
  static viewcast_viewer_options make_options(const std::string& ranker) {
    viewcast_viewer_options options{};
    options.ranker = ranker.c_str();
    return options;
  }

  std::unique_ptr<viewcast_viewer, void (*)(viewcast_viewer*)> handle_;
};

}  // namespace sdk
}  // namespace viewcast

#endif
