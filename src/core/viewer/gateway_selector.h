// A client's knowledge of its site's gateways, and its choice of the one to follow.
//
// Among the gateways that claim to be active, one that is responsive comes first, then one that keeps to
// kSplitBrainHeartbeatInterval, then the highest term, then the lowest index. A silent gateway is therefore followed
// until another takes over, so a stall of the client or of a site's only gateway changes nothing.
//
// Gateways that reach no other site announce term 0, and no site gives the higher term to the one with more clients.
// They are ordered by their client counts, and then by their real terms.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/wire/client_messages.h"
#include "core/wire/grid_messages.h"
#include "core/wire/topic.h"

namespace viewcast {

struct GatewayState {
  PeerId peer = PeerId::kNone;
  uint16_t index = 0;
  GatewayRole role;
  uint64_t isolated_term = 0;
  ReachedClientCounts isolated_counts;
  ReachedClientCounts confirmed_counts;  // isolated_counts, once those of all gateways have stopped changing.
  bool is_sibling_deferring = false;     // As in ClientGatewayRole.
  std::optional<SpaceTiming> timing;
  TimePoint last_receive_time;

  [[nodiscard]] bool is_responsive(TimePoint now) const {
    return now - last_receive_time < get_heartbeat_interval(role) * 9 / 4;
  }
};

class GatewaySelector {
 public:
  void add_gateway(TimePoint now, PeerId peer, uint16_t index);
  void remove_gateway(PeerId peer);
  // Takes kGatewayRole and kSpaceTiming. Ignores other topics, and malformed values.
  void receive_message(PeerId peer, Topic topic, ByteSpan message);

  template <typename GetTime>
  void select_gateway(TimePoint now, GetTime get_last_receive_time) {
    for (GatewayState& gateway : gateways_) gateway.last_receive_time = get_last_receive_time(gateway.peer);
    select_active_gateway(now);
  }

  [[nodiscard]] std::span<const GatewayState> get_gateways() const { return gateways_; }
  // As of the last select_gateway; null if none claims to be active.
  [[nodiscard]] const GatewayState* get_active_gateway() const;

 private:
  void select_active_gateway(TimePoint now);

  std::vector<GatewayState> gateways_;
  PeerId active_peer_ = PeerId::kNone;
  bool has_new_counts_ = false;  // Since select_gateway.
  TimePoint count_change_time_ = kDistantPast;
};

}  // namespace viewcast
