#include "core/viewer/edge_selector.h"

#include <algorithm>
#include <utility>

#include "core/wire/codec.h"
#include "core/wire/edge_messages.h"

namespace viewcast {
namespace {

// An edge counts as equally near within this. The first round trips include the handshakes' waits for each other.
constexpr Duration kRoundTripTolerance = 25ms;
// After the first offer, those of the equally near edges arrive within this time.
constexpr Duration kFirstOfferWaitTime = 60ms;
constexpr Duration kPollInterval = 20ms;
// A standby edge has missed two heartbeats by then.
constexpr Duration kStandbyTimeout = kStandbyEdgeHeartbeatInterval * 9 / 4;

}  // namespace

void EdgeSelector::add_edge(PeerId edge, Duration round_trip_time) {
  edges_[edge] = {.round_trip_time = round_trip_time, .tie_break = random_.draw_bits()};
}

void EdgeSelector::remove_edge(PeerId edge) {
  edges_.erase(edge);
  if (edge == selected_edge_) selected_edge_ = PeerId::kNone;
}

void EdgeSelector::receive_offer(TimePoint now, PeerId edge, ByteSpan message) {
  const auto entry = edges_.find(edge);
  if (entry == edges_.end()) return;
  entry->second.is_available = decode_message<EdgeOffer>(message).value_or(EdgeOffer{}).is_available;
  first_selection_time_ = std::min(first_selection_time_, now + kFirstOfferWaitTime);
}

TimePoint EdgeSelector::advance(TimePoint now, GatewayChannel& channel) {
  if (edges_.empty()) return kNever;
  if (now < first_selection_time_) return first_selection_time_;
  const bool has_selection = selected_edge_ != PeerId::kNone;
  const TimePoint receive_time = has_selection ? channel.get_last_receive_time(selected_edge_) : kDistantPast;
  const bool has_failed = now >= receive_time + kEdgeTimeout;
  if (!has_failed && edges_.at(selected_edge_).is_available == true) return receive_time + kEdgeTimeout;

  const TimePoint min_receive_time =
      std::max(now - kStandbyTimeout, has_failed ? receive_time + kEdgeHeartbeatInterval : kDistantPast);
  std::vector<PeerId> candidates;
  Duration min_round_trip_time = kMaxAudienceDeadline;
  for (const auto& [peer, edge] : edges_) {
    // An edge without a parent still tells the viewer why it gets nothing, which a failed one cannot.
    const bool is_better = edge.is_available == true || (has_failed && edge.is_available.has_value());
    if (!is_better || channel.get_last_receive_time(peer) <= min_receive_time) continue;
    candidates.push_back(peer);
    if (edge.is_available == true) min_round_trip_time = std::min(min_round_trip_time, edge.round_trip_time);
  }
  if (candidates.empty()) return now + kPollInterval;
  const PeerId best = std::ranges::min(candidates, {}, [&](PeerId peer) {
    const Edge& edge = edges_.at(peer);
    return std::tuple(edge.is_available != true, edge.round_trip_time > min_round_trip_time + kRoundTripTolerance,
                      edge.tie_break);
  });
  if (has_selection) channel.send_state(now, selected_edge_, Topic::kEdgeSelection, encode_message(EdgeSelection{}));
  selected_edge_ = best;
  channel.send_state(now, best, Topic::kEdgeSelection, encode_message(EdgeSelection{.term = ++term_}));
  return now + kPollInterval;
}

bool EdgeSelector::are_all_edges_unavailable() const {
  return !edges_.empty() &&
         std::ranges::all_of(edges_, [](const auto& entry) { return entry.second.is_available == false; });
}

}  // namespace viewcast
