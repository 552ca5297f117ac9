// Tells a command's user about each change of a client's connection, on standard error.
#pragma once

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"
#include "viewcast/tracks.hpp"

namespace viewcast {

// How often an idle command calls record_state.
inline constexpr Duration kStatusInterval = 100ms;

class ConnectionLog {
 public:
  explicit ConnectionLog(const ConnectionOptions& connection)
      : subject_(fmt::format("{} at {}", connection.credential_path, fmt::join(connection.gateway_addresses, ", "))) {}

  // `client` is a Publisher, Viewer or TrackClient. Throws std::runtime_error if a newer publisher has replaced it.
  template <typename Client>
  void record_state(const Client& client) {
    if constexpr (std::is_same_v<Client, Publisher>) {
      if (client.get_status().is_replaced) {
        throw std::runtime_error(subject_ + ": a newer camera with the same credential has replaced this one");
      }
    }
    record_state(is_connected(client), client.get_connection_error());
  }

  // `error` is the client's connection error, and may be null.
  void record_state(bool has_active_gateway, const char* error) {
    const TimePoint now = read_process_clock();
    if (has_active_gateway) {
      state_ = "connected";
      report_time_ = now + kReportDelay;
    } else {
      state_ = error != nullptr ? error : "no active gateway answers";
      if (now < report_time_) return;
    }
    if (std::exchange(reported_state_, state_) != state_) write_log_line("{}: {}", subject_, state_);
  }

  void wait_for_connection(const TrackClient& client) {
    for (record_state(client); !is_connected(client); record_state(client))
      std::this_thread::sleep_for(kStatusInterval);
  }

  [[nodiscard]] std::string_view get_state() const { return state_; }

 private:
  // Outlasts a handshake and a failover.
  static constexpr Duration kReportDelay = 1s;

  static bool is_connected(const auto& client) { return client.get_status().is_connected; }
  static bool is_connected(const TrackClient& client) { return client.get_connection_error() == nullptr; }

  std::string subject_;
  std::string_view state_;
  std::string_view reported_state_;
  TimePoint report_time_ = read_process_clock() + kReportDelay;
};

}  // namespace viewcast
