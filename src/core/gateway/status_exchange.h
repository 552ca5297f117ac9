// Collects the status of other gateways for monitoring. Nothing is sent while nobody asks.
//
// The active gateway asks its neighbors. Their reports list their links, so it finds a route to each further site, and
// asks the route's first hop to relay that site's report. A standby asks the active gateway for all that it has.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/gateway_status.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

struct StatusRequest {
  static constexpr bool kIsCompact = true;

  Duration interval{};  // Until the next request.
  std::vector<SiteId> relayed_sites;
  uint8_t hop_limit = 0;       // The number of gateways that may still relay the request.
  bool needs_history = false;  // Only between siblings.

  static auto tie_fields(auto& self) {
    return std::tie(self.interval, self.relayed_sites, self.hop_limit, self.needs_history);
  }
};

struct StatusReport {
  static constexpr bool kIsCompact = true;

  TimePoint send_time;
  std::vector<ByteVector> statuses;  // Each a GatewayStatus of an active gateway.
  std::optional<ByteVector> history;

  static auto tie_fields(auto& self) { return std::tie(self.send_time, self.statuses, self.history); }
};

// What a sibling passed to set_history.
struct SiblingHistory {
  ByteVector bytes;
  Duration clock_offset{};  // Converts the sibling's times to local ones.
};

class StatusExchange {
 public:
  static constexpr size_t kMaxHistorySize = kMaxStateSize / 2;

  StatusExchange(GatewayContext& context, const NeighborTable& neighbors);

  // Asks every site that was not asked in the last `interval`. An answer expires 4 s after the next one is due.
  void request_statuses(TimePoint now, Duration interval = 1s);
  // On a standby, this includes the status of the own site's active gateway.
  [[nodiscard]] std::vector<GatewayStatus> get_remote_statuses() const;
  // The time since the last packet from any other site; 0 without a session to one.
  [[nodiscard]] Duration get_remote_silence(TimePoint now) const;

  // `extension` adds what the gateway's process measures to the own status.
  void set_status_extension(std::function<void(GatewayStatus&)> extension) { extension_ = std::move(extension); }
  [[nodiscard]] GatewayStatus extend_status(GatewayStatus status) const;

  // The history is opaque here. A gateway that has restarted gets a sibling's with its first answer.
  void set_history(ByteVector history) { history_ = std::move(history); }
  std::optional<SiblingHistory> take_sibling_history() { return std::exchange(sibling_history_, {}); }

  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  void remove_peer(PeerId peer) { requesters_.erase(peer); }
  // Forgets old reports. Returns whether send_status is due.
  bool advance(TimePoint now);
  void send_status(TimePoint now, GatewayStatus status);

 private:
  struct Site {
    PeerId next_hop = PeerId::kNone;  // Of the last request. No other site's gateway may answer for this site.
    TimePoint request_time = kDistantPast;
    Duration interval{};
    TimePoint receive_time = kDistantPast;
    TimePoint expiry_time = kDistantPast;
    std::optional<GatewayStatus> status;
  };
  struct Requester {
    StatusRequest request;
    TimePoint request_time = kNever;  // kNever once it is answered.
    TimePoint answer_time = kDistantPast;
  };

  [[nodiscard]] bool is_sibling(PeerId peer) const { return context_.peers.at(peer).kind == PeerKind::kSibling; }
  [[nodiscard]] std::map<SiteId, PeerId> find_next_hops() const;
  void send_requests(TimePoint now, const std::map<SiteId, PeerId>& next_hops, Duration interval, uint8_t hop_limit);
  void receive_request(TimePoint now, PeerId peer, StatusRequest request);
  void receive_report(TimePoint now, PeerId peer, StatusReport report);
  [[nodiscard]] bool is_answer_due(TimePoint now, const Requester& requester) const;
  [[nodiscard]] StatusReport make_report(PeerId peer, const Requester& requester, const ByteVector& own_status) const;
  [[nodiscard]] GatewayStatus add_age(GatewayStatus status, TimePoint receive_time) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  std::map<PeerId, Requester> requesters_;
  std::map<SiteId, Site> sites_;
  TimePoint latest_time_;
  TimePoint sibling_request_time_ = kDistantPast;
  Duration sibling_interval_{};
  std::function<void(GatewayStatus&)> extension_;
  ByteVector history_;
  std::optional<SiblingHistory> sibling_history_;
  bool needs_history_ = true;
  IntervalTimer poll_timer_;
};

}  // namespace viewcast
