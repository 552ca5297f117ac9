// Remembers what each client address last asked a listener for, so that its next handshake gets the right priority.
//
// A request is readable only after its TLS handshake, which is the work that has to be ordered. But health checks and
// refused viewers both return from the address that they used before. Addresses that many clients share only change
// the order of those clients' handshakes.
#pragma once

#include <mutex>
#include <string>
#include <unordered_map>

#include "platform/http/event_loop_implementation.h"

namespace viewcast {

// Thread-safe. An address is kept for one or two generations.
class ClientHistory {
 public:
  static constexpr Duration kGenerationDuration = 60s;
  static constexpr size_t kMaxGenerationSize = 1 << 15;

  void set_handshake_kind(TimePoint now, const std::string& client_address, BackgroundKind kind);
  // kFirstStep for an unknown address.
  BackgroundKind get_handshake_kind(TimePoint now, const std::string& client_address);

 private:
  void expire_generations(TimePoint now);

  std::mutex mutex_;
  std::unordered_map<std::string, BackgroundKind> current_kinds_;
  std::unordered_map<std::string, BackgroundKind> previous_kinds_;
  TimePoint generation_time_ = kDistantPast;  // When current_kinds_ was started.
};

}  // namespace viewcast
