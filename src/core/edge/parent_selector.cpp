#include "core/edge/parent_selector.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "core/clock/peer_clock.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// A starting edge waits this long for the first origin, so that it does not load a studio for nothing.
constexpr Duration kStartTimeout = 1s;
// A parent answers a selection within this time, beyond the round trip.
constexpr Duration kOfferDelay = 30ms;
// A parent sends each frame to its children in turn, and its failure affects them all. So each sibling counts like this
// much of a round trip.
constexpr Duration kSiblingCost = 5ms;
// A move between equally near parents must reduce the number of siblings by two, so that the edge's move makes no other
// edge return.
constexpr Duration kMinCostGain = kSiblingCost * 3 / 2;
// Siblings see the same gain. Each adds a random part of this to kHoldTime, and so sees the earlier ones' moves.
constexpr Duration kMaxMoveSpread = 4s;
// While frames are late, waiting costs the viewers more than a needless move does.
constexpr int kLateHoldDivisor = 8;
// Each second with late frames counts against the parent like 25 ms of a round trip. The limit keeps an edge from a
// distant parent if the frames are late everywhere.
constexpr double kLatenessCostRatio = 0.025;
constexpr double kMaxLatenessS = 4;
// An overloaded parent recovers once its children have left, so they must not return soon.
constexpr Duration kLatenessDecayTime = 120s;

}  // namespace

ParentSelector::CandidateId ParentSelector::make_candidate_id(const Identity& identity) {
  return {identity.get_site_id(), identity.role == Role::kEdge ? std::optional(identity.index) : std::nullopt};
}

void ParentSelector::set_parents(TimePoint now, std::vector<EdgeParentConfig> parents) {
  start_time_ = std::min(start_time_, now);
  const std::vector<EdgeParentConfig> previous_parents = std::exchange(parents_, std::move(parents));
  const auto is_listed = [this](const SocketAddress& address) {
    return std::ranges::any_of(
        parents_, [&](const EdgeParentConfig& parent) { return std::ranges::count(parent.addresses, address) > 0; });
  };
  for (const EdgeParentConfig& parent : previous_parents) {
    for (const SocketAddress& address : parent.addresses) {
      if (!is_listed(address)) transport_.stop_dialing(address);
    }
  }
  for (const EdgeParentConfig& parent : parents_) {
    for (const SocketAddress& address : parent.addresses) transport_.start_dialing(now, address);
  }
  for (auto& [peer, entry] : peers_) entry.is_configured = is_configured(peer);
}

void ParentSelector::add_peer(TimePoint now, PeerId peer, const Identity& identity) {
  peers_[peer].identity = identity;
  const auto [candidate, is_new] = candidates_.try_emplace(make_candidate_id(identity));
  if (is_new) candidate->second.tie_break = random_.draw_bits();
  candidate->second.gateways.add_gateway(now, peer, identity.index);
}

void ParentSelector::remove_peer(PeerId peer) {
  const auto entry = peers_.extract(peer);
  if (!entry) return;
  const auto candidate = candidates_.find(make_candidate_id(entry.mapped().identity));
  candidate->second.gateways.remove_gateway(peer);
  if (candidate->second.gateways.get_gateways().empty()) candidates_.erase(candidate);
}

bool ParentSelector::receive_state(PeerId peer, Topic topic, ByteSpan value) {
  ParentPeer& entry = peers_.at(peer);
  candidates_.at(make_candidate_id(entry.identity)).gateways.receive_message(peer, topic, value);
  if (topic != Topic::kEdgeOffer) {
    entry.states[topic].assign(value.begin(), value.end());
    return true;
  }
  const std::optional<EdgeOffer> offer = decode_message<EdgeOffer>(value);
  const bool has_path = entry.identity.role == Role::kEdge;
  const bool is_valid =
      offer && (!offer->is_available || (is_valid_name(offer->origin_name) && offer->path.empty() != has_path));
  entry.offer = is_valid ? *offer : EdgeOffer{};
  return is_valid;
}

std::optional<size_t> ParentSelector::find_site_index(SiteId site) const {
  const auto parent =
      std::ranges::find(parents_, site, [](const EdgeParentConfig& entry) { return make_site_id(entry.site_name); });
  return parent == parents_.end() ? std::nullopt : std::optional<size_t>(parent - parents_.begin());
}

bool ParentSelector::is_configured(PeerId peer) const {
  const std::optional<size_t> index = find_site_index(peers_.at(peer).identity.get_site_id());
  return index && std::ranges::any_of(parents_[*index].addresses, [&](const SocketAddress& address) {
           return transport_.get_session_table().get_dialed_peer(address) == peer;
         });
}

PeerId ParentSelector::find_usable_peer(TimePoint now, const CandidateId& id, Candidate& candidate) const {
  candidate.gateways.select_gateway(now, [this](PeerId peer) {
    return peers_.at(peer).is_configured ? transport_.get_last_receive_time(peer) : kDistantPast;
  });
  const GatewayState* active = candidate.gateways.get_active_gateway();
  if (active == nullptr || !active->is_responsive(now)) return PeerId::kNone;
  const Identity& identity = peers_.at(active->peer).identity;
  const EdgeOffer& offer = peers_.at(active->peer).offer;
  if (identity.role == Role::kEdge && now > active->last_receive_time + kEdgeTimeout) return PeerId::kNone;
  // An offer without a slot may precede the parent's answer to this edge's selection. Edges that acted on such offers
  // would take a contested slot from each other without end.
  const auto is_answer_pending = [&] {
    return id == selected_id_ && is_valid_name(offer.origin_name) &&
           now < change_time_ + transport_.get_path_status(active->peer).round_trip_time + kOfferDelay;
  };
  const bool is_usable = (offer.is_available || is_answer_pending()) && offer.path.size() < kMaxEdgeDepth &&
                         std::ranges::count(offer.path, own_id_) == 0;
  return is_usable ? active->peer : PeerId::kNone;
}

void ParentSelector::update_lateness(TimePoint now, bool has_late_frames) {
  const double elapsed_s = to_seconds(now - std::min(std::exchange(lateness_time_, now), now));
  const double decay_factor = std::exp(-elapsed_s / to_seconds(kLatenessDecayTime));
  for (auto& [id, candidate] : candidates_) {
    const double added_s = has_late_frames && id == selected_id_ ? elapsed_s : 0;
    candidate.lateness_s = std::min((candidate.lateness_s * decay_factor) + added_s, kMaxLatenessS);
  }
}

Duration ParentSelector::compute_cost(const Candidate& candidate, PeerId peer) const {
  return transport_.find_peer_clock(peer)->get_base_round_trip_time() +
         (kSiblingCost * peers_.at(peer).offer.sibling_count) + from_seconds(candidate.lateness_s * kLatenessCostRatio);
}

ParentSelector::Rank ParentSelector::get_rank(PeerId peer) const {
  const Identity& identity = peers_.at(peer).identity;
  const EdgeOffer& offer = peers_.at(peer).offer;
  // An origin that the configuration does not list ranks as the parent through which it is reached.
  const std::optional<size_t> origin_index = find_site_index(make_site_id(offer.origin_name));
  return {.is_origin_isolated = offer.is_origin_isolated,
          .is_draining = offer.is_draining,
          .origin_index = origin_index.value_or(find_site_index(identity.get_site_id()).value_or(0)),
          .depth = offer.path.size()};
}

bool ParentSelector::select_parent(TimePoint now, bool has_late_frames) {
  update_lateness(now, has_late_frames);
  const auto previous_state = std::tuple(active_peer_, selected_id_, retiring_id_);
  if (now >= change_time_ + kOverlapTime) retiring_id_.reset();
  bool has_new_peer = false;
  for (auto& [peer, entry] : peers_) {
    if (!entry.is_configured && is_configured(peer)) entry.is_configured = has_new_peer = true;
  }
  struct Choice {
    CandidateId id;
    PeerId peer = PeerId::kNone;
    Rank rank;
    Duration cost{};
    uint64_t tie_break = 0;
  };
  std::vector<Choice> choices;
  for (auto& [id, candidate] : candidates_) {
    const PeerId peer = find_usable_peer(now, id, candidate);
    if (peer == PeerId::kNone) continue;
    choices.push_back({id, peer, get_rank(peer), compute_cost(candidate, peer), candidate.tie_break});
  }
  const auto best = std::ranges::min_element(
      choices, {}, [](const Choice& choice) { return std::tuple(choice.rank, choice.cost, choice.tie_break); });
  auto current = std::ranges::find_if(choices, [this](const Choice& choice) { return choice.id == selected_id_; });
  if (current == choices.end()) {
    const bool is_early =
        best != choices.end() && change_count_ == 0 && best->rank.origin_index > 0 && now < start_time_ + kStartTimeout;
    if (!is_early) current = best;
  } else {
    const bool has_better_rank = best->rank < current->rank;
    if (!has_better_rank && best->cost + kMinCostGain > current->cost) {
      advantage_time_ = kNever;
    } else if (advantage_time_ == kNever) {
      advantage_time_ = now;
      move_spread_share_ = has_better_rank ? 0 : random_.draw_uniform();
    }
    const Duration hold_time = kHoldTime + from_seconds(to_seconds(kMaxMoveSpread) * move_spread_share_);
    const TimePoint move_time = advantage_time_ + (hold_time / (has_late_frames ? kLateHoldDivisor : 1));
    const bool is_urgent = std::pair(best->rank.is_origin_isolated, best->rank.is_draining) <
                           std::pair(current->rank.is_origin_isolated, current->rank.is_draining);
    if (is_urgent || now >= move_time) current = best;
  }
  const bool has_parent = current != choices.end();
  change_parent(now, has_parent ? std::optional(current->id) : std::nullopt);
  active_peer_ = has_parent ? current->peer : PeerId::kNone;
  standby_count_ = choices.size() - (has_parent ? 1 : 0);
  return has_new_peer || previous_state != std::tuple(active_peer_, selected_id_, retiring_id_);
}

void ParentSelector::change_parent(TimePoint now, std::optional<CandidateId> id) {
  if (id == selected_id_) return;
  // Without a new parent there is no overlap: the demand would hold a slot that another edge can use.
  retiring_id_ = id ? selected_id_ : std::nullopt;
  change_time_ = now;
  selected_id_ = id;
  advantage_time_ = kNever;
  if (id) ++change_count_;
}

ParentUse ParentSelector::get_use(PeerId peer) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end() || !entry->second.is_configured) return ParentUse::kNone;
  const CandidateId id = make_candidate_id(entry->second.identity);
  if (id == selected_id_) return ParentUse::kSelected;
  return id == retiring_id_ ? ParentUse::kRetiring : ParentUse::kNone;
}

std::string ParentSelector::describe_missing_parent() const {
  const SessionTable& sessions = transport_.get_session_table();
  bool has_session = false;
  for (const EdgeParentConfig& parent : parents_) {
    for (const SocketAddress& address : parent.addresses) {
      const DialStatus status = sessions.get_dial_status(address);
      if (status == DialStatus::kCredentialRefused)
        return parent.site_name + " refuses this edge's credential: it is of another space, or is revoked";
      if (status == DialStatus::kPeerNotTrusted)
        return "the credential of " + parent.site_name + " is of another space, or is revoked";
      if (status == DialStatus::kVersionMismatch)
        return parent.site_name + " has no protocol version in common with this edge; upgrade the older one";
      if (status == DialStatus::kConnected && sessions.get_dialed_site(address) != make_site_id(parent.site_name))
        return "an address of the parent " + parent.site_name + " belongs to another site; correct the name or address";
      has_session |= status == DialStatus::kConnected;
    }
  }
  return has_session ? "every parent that answers is full, starting, draining or without a parent; list a relay site "
                       "and the other edges as parents"
                     : "no parent answers; check the parents' addresses, and that firewalls pass UDP";
}

}  // namespace viewcast
