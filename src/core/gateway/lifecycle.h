// The phases of a gateway's process: closed to clients until it has met the space, and while it is replaced; standby or
// active as the election decides; draining; stopped. This is the only writer of the context's role, forest, is_draining
// and is_open_to_clients, and it tells the parts and the peers of each change.
#pragma once

#include <optional>

#include "core/base/random.h"
#include "core/gateway/gateway_parts.h"

namespace viewcast {

class Lifecycle {
 public:
  Lifecycle(GatewayContext& context, GatewayParts& parts, ForestListener& forest_listener, Random& random)
      : context_(context), parts_(parts), forest_listener_(forest_listener), random_(random) {}

  // Call it before the parts advance.
  void advance(TimePoint now);
  void send_role(TimePoint now, PeerId peer);

  [[nodiscard]] bool is_running() const { return start_time_ && !is_stopped_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] Duration get_uptime(TimePoint now) const { return now - start_time_.value_or(now); }
  [[nodiscard]] uint64_t get_takeover_count() const { return takeover_count_; }

 private:
  void send_role_to_clients(TimePoint now);
  void open_to_clients(TimePoint now);
  void close_to_clients(TimePoint now);
  void change_role(TimePoint now, const GatewayRole& role);
  void start_forest(TimePoint now);
  void stop_gateway(TimePoint now);
  void check_invariants() const;

  GatewayContext& context_;
  GatewayParts& parts_;
  ForestListener& forest_listener_;
  Random& random_;
  std::optional<TimePoint> start_time_;
  uint64_t takeover_count_ = 0;
  bool is_isolated_claimant_ = false;
  ReachedClientCounts isolated_counts_;  // Zero unless is_isolated_claimant_.
  bool is_sibling_deferring_ = false;    // As last sent to the browsers.
  bool is_stopped_ = false;
};

}  // namespace viewcast
