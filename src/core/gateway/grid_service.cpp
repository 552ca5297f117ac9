#include "core/gateway/grid_service.h"

namespace viewcast {
namespace {

constexpr Duration kPhaseTolerance = 300us;
// Bounds how far a receiver extrapolates a tick.
constexpr Duration kMaxPublishInterval = 10s;
// A session to the nearest site opens within this time, at a round trip of 360 ms.
constexpr Duration kConfirmationTimeout = 1800ms;
// One publication sends about this many records of rigs in all, and reaches at least this many links.
constexpr size_t kGossipRecordCount = 64;
constexpr size_t kMinGossipLinkCount = 3;

}  // namespace

GridService::GridService(GatewayContext& context, const Failover& failover, const TimeService& time)
    : context_(context),
      failover_(failover),
      time_(time),
      grid_(TimePoint{}, context.config.frames_per_second, time.get_clock_id()),
      window_(context.site, time.get_clock_id()),
      gossip_offset_(time.get_clock_id()),
      is_confirmed_(context.config.peers.empty() && context.config.public_addresses.empty()) {}

void GridService::start_grid(TimePoint now) {
  grid_ = CaptureGrid(now, context_.config.frames_per_second, grid_.get_phase(now).grid_id);
  published_tick_time_ = now;
  confirmation_deadline_ = now + kConfirmationTimeout;
}

void GridService::add_recipient(TimePoint now, PeerId peer) {
  recipients_.insert(peer);
  send_phase(now, peer, true,
             context_.peers.at(peer).kind != PeerKind::kRemoteGateway || count_links() <= get_gossip_link_count());
}

void GridService::remove_recipient(PeerId peer) {
  recipients_.erase(peer);
}

void GridService::remove_peer(PeerId peer) {
  recipients_.erase(peer);
  peer_phases_.erase(peer);
}

void GridService::receive_phase(TimePoint now, PeerId peer, ByteSpan bytes) {
  const auto phase = context_.parse_message<GridPhase>(bytes);
  if (!phase || phase->frames_per_second != context_.config.frames_per_second) return;
  peer_phases_[peer] = *phase;
  peer_phases_[peer].site_rigs.clear();
  const GridPhase local_phase = translate_phase(now, peer, *phase);
  const uint32_t previous_grid_id = grid_.get_phase(now).grid_id;
  is_grid_changed_ |= grid_.merge_phase(now, local_phase);
  if (phase->grid_id == grid_.get_phase(now).grid_id) {
    if (phase->grid_id != previous_grid_id) window_ = RigWindow(context_.site, time_.get_clock_id());
    window_.merge_phase(now, get_points(now), local_phase);
  }
  // A sibling that started at the same time knows no more than this gateway.
  const bool is_space_grid = context_.peers.at(peer).kind == PeerKind::kRemoteGateway ||
                             now > grid_.get_phase(now).creation_time + kConfirmationTimeout;
  if (is_space_grid) confirmation_deadline_ = std::min(confirmation_deadline_, now);
}

void GridService::advance(TimePoint now) {
  if (!is_confirmed_ && now >= confirmation_deadline_) {
    is_confirmed_ = true;
    for (const PeerId peer : recipients_) {
      if (context_.peers.at(peer).is_client()) send_phase(now, peer, true);
    }
  }
  const RigWindow::Change change = window_.take_change();
  has_renewed_rigs_ |= change == RigWindow::Change::kRenewal;
  if (std::exchange(is_grid_changed_, false) || change == RigWindow::Change::kProposal) {
    publish_phase(now, Audience::kAllLinks, true);
  } else if (change == RigWindow::Change::kUrgent) {
    publish_phase(now, Audience::kGossipLinks, true);
  }
  if (steer_timer_.poll_expiry(now)) steer_grid(now);
}

void GridService::follow_rigs(TimePoint now, const CameraService& cameras) {
  if (!context_.role.is_active || !is_confirmed_ || !rig_timer_.poll_expiry(now)) return;
  window_.set_local_rigs(now, get_points(now), cameras.get_rigs(now));
  window_.plan_move(now, get_points(now));
}

TickSchedule GridService::get_points(TimePoint now) const {
  return {.tick_time = grid_.get_phase(now).tick_time, .frames_per_second = context_.config.frames_per_second};
}

// The peer's ticks advance with its own clock, so its current tick is found before the translation.
GridPhase GridService::translate_phase(TimePoint now, PeerId peer, GridPhase phase) const {
  const Transport& transport = context_.transport;
  const Duration correction = time_.get_grid_correction(peer);
  const Duration clock_offset = transport.to_local_time(peer, phase.tick_time) + correction - phase.tick_time;
  const TimePoint tick_time = find_nearest_tick(phase.tick_time, context_.config.frames_per_second, now - clock_offset);
  phase.tick_time = transport.to_local_time(peer, tick_time) + correction;
  phase.creation_time += clock_offset;
  phase.window.move.time += clock_offset;
  for (SiteRigs& record : phase.site_rigs) record.reference_time += clock_offset;
  return phase;
}

// The active gateway steers by the other sites, and a standby by the active gateway.
void GridService::steer_grid(TimePoint now) {
  std::vector<GridPhase> phases;
  for (const auto& [peer, phase] : peer_phases_) {
    const bool is_reference = context_.role.is_active
                                  ? recipients_.contains(peer) && context_.peers.at(peer).kind != PeerKind::kSibling
                                  : failover_.is_sibling_active(peer);
    if (is_reference) phases.push_back(translate_phase(now, peer, phase));
  }
  phase_error_ = grid_.steer_phase(now, phases);
  window_.follow_points(now, get_points(now));
  if (std::chrono::abs(grid_.get_tick_offset(published_tick_time_)) > kPhaseTolerance ||
      now > published_tick_time_ + kMaxPublishInterval) {
    publish_phase(now, Audience::kAllLinks, false);
  } else if (has_renewed_rigs_) {
    publish_phase(now, Audience::kGossipLinks, false);
  }
}

size_t GridService::count_links() const {
  return static_cast<size_t>(std::ranges::count(recipients_, PeerKind::kRemoteGateway,
                                                [this](PeerId peer) { return context_.peers.at(peer).kind; }));
}

size_t GridService::get_gossip_link_count() const {
  return std::max(kMinGossipLinkCount, kGossipRecordCount / std::max<size_t>(1, window_.get_site_count()));
}

void GridService::publish_phase(TimePoint now, Audience audience, bool is_urgent) {
  has_renewed_rigs_ = false;
  const size_t link_count = count_links();
  const size_t gossip_link_count = get_gossip_link_count();
  if (link_count <= gossip_link_count) audience = Audience::kAllLinks;
  if (audience == Audience::kAllLinks) published_tick_time_ = grid_.get_phase(now).tick_time;
  size_t link_index = gossip_offset_ += gossip_link_count;
  for (const PeerId peer : recipients_) {
    const bool has_rigs =
        context_.peers.at(peer).kind != PeerKind::kRemoteGateway || link_index++ % link_count < gossip_link_count;
    if (has_rigs || audience == Audience::kAllLinks) send_phase(now, peer, is_urgent, has_rigs);
  }
}

void GridService::send_phase(TimePoint now, PeerId peer, bool is_urgent, bool has_rigs) {
  if (!context_.peers.at(peer).is_client()) {
    GridPhase phase = grid_.get_phase(now);
    window_.write_phase(phase);
    if (!has_rigs) phase.site_rigs.clear();
    context_.send_state(now, peer, Topic::kGridPhase, phase, is_urgent);
  } else if (is_confirmed_) {
    const TickSchedule ticks = window_.get_ticks(get_points(now));
    const SpaceTiming timing{.deadline = context_.config.deadline,
                             .frames_per_second = context_.config.frames_per_second,
                             .tick_time = ticks.tick_time,
                             .clock_id = time_.get_clock_id(),
                             .move = ticks.move,
                             .sync_scope = context_.config.sync_scope};
    context_.send_state(now, peer, Topic::kSpaceTiming, timing, is_urgent);
  }
}

}  // namespace viewcast
