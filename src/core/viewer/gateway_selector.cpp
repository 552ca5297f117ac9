#include "core/viewer/gateway_selector.h"

#include <algorithm>
#include <utility>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

// Two gateways report the arrival or the loss of one client less than this far apart.
constexpr Duration kCountConfirmationTime = 220ms;

}  // namespace

void GatewaySelector::add_gateway(TimePoint now, PeerId peer, uint16_t index) {
  remove_gateway(peer);
  gateways_.push_back({.peer = peer, .index = index, .last_receive_time = now});
}

void GatewaySelector::remove_gateway(PeerId peer) {
  std::erase_if(gateways_, [peer](const GatewayState& gateway) { return gateway.peer == peer; });
}

void GatewaySelector::receive_message(PeerId peer, Topic topic, ByteSpan message) {
  const auto gateway = std::ranges::find(gateways_, peer, &GatewayState::peer);
  if (gateway == gateways_.end()) return;
  if (topic == Topic::kGatewayRole) {
    const auto claim = decode_message<ClientGatewayRole>(message);
    if (!claim) return;
    gateway->role = claim->role;
    gateway->is_sibling_deferring = claim->is_sibling_deferring;
    gateway->isolated_term = claim->isolated_term;
    has_new_counts_ |= std::exchange(gateway->isolated_counts, claim->isolated_counts) != claim->isolated_counts;
  } else if (topic == Topic::kSpaceTiming) {
    const auto timing = decode_message<SpaceTiming>(message);
    if (timing && is_valid_timing(*timing)) gateway->timing = timing;
  }
}

const GatewayState* GatewaySelector::get_active_gateway() const {
  const auto gateway = std::ranges::find(gateways_, active_peer_, &GatewayState::peer);
  return gateway == gateways_.end() ? nullptr : &*gateway;
}

void GatewaySelector::select_active_gateway(TimePoint now) {
  if (std::exchange(has_new_counts_, false)) count_change_time_ = now;
  if (now >= count_change_time_ + kCountConfirmationTime) {
    for (GatewayState& gateway : gateways_) gateway.confirmed_counts = gateway.isolated_counts;
  }
  const auto get_precedence = [now](const GatewayState& gateway) {
    const bool is_recent = now - gateway.last_receive_time < kSplitBrainHeartbeatInterval * 5 / 2;
    return std::tuple(gateway.role.is_active, gateway.is_responsive(now), is_recent, gateway.role.term,
                      gateway.confirmed_counts, gateway.isolated_term, -gateway.index);
  };
  const auto best = std::ranges::max_element(gateways_, {}, get_precedence);
  active_peer_ = best != gateways_.end() && best->role.is_active ? best->peer : PeerId::kNone;
}

}  // namespace viewcast
