// Wires the session table, the capacity controller, the frame store and one PeerLink per peer together. Calls that
// name a peer that is not connected do nothing.
#include "core/link/transport.h"

#include <numeric>
#include <unordered_map>
#include <utility>

#include "core/base/error.h"
#include "core/link/control_pacer.h"
#include "core/link/peer_link.h"
#include "core/link/rate_meter.h"

namespace viewcast {

class Transport::Implementation final : public SessionListener, public FrameReceiverListener {
 public:
  Implementation(const TransportConfig& initial_config, SecurityProvider& security_provider, DatagramSink& sink,
                 TransportListener& transport_listener)
      : config(initial_config),
        security(security_provider),
        site(security.get_identity().get_site_id()),
        is_viewer(security.get_identity().role == Role::kViewer),
        is_edge(security.get_identity().role == Role::kEdge),
        listener(transport_listener),
        datagram_sink(sink),
        sessions({.seed = config.seed, .first_packet_number = config.first_packet_number, .protocol = config.protocol},
                 security_provider, sink, *this),
        capacity({.uplink_capacity = config.uplink_capacity,
                  .downlink_capacity = config.downlink_capacity,
                  .uplink_limit = config.uplink_limit,
                  .seed = config.seed,
                  .receive_buffer_size = config.receive_buffer_size,
                  .may_share_local_hops = !is_edge}) {
    capacity.set_deadline(config.deadline);
  }

  PeerLink* find_link(PeerId peer) const {
    const auto found = links.find(peer);
    return found == links.end() ? nullptr : found->second.get();
  }

  [[nodiscard]] bool is_in_process(PeerId peer) const { return std::ranges::count(in_process_peers, peer) > 0; }

  bool accept_viewer_hello(TimePoint now, const ViewerHello& hello) override {
    return listener.accept_viewer_hello(now, hello);
  }

  void on_session_connected(TimePoint now, PeerId peer, const Identity& identity) override {
    // A viewer may use an edge of another site. That path is a last hop too, whose clock error each frame must state.
    const bool is_last_hop = (is_viewer && identity.role == Role::kEdge) || (is_edge && identity.role == Role::kViewer);
    const PathKind kind = identity.get_site_id() == site || is_last_hop ? PathKind::kLocal : PathKind::kRemote;
    const PeerLink::Host host{context, uplink_queue, writer, listener, *this, security};
    links[peer] = std::make_unique<PeerLink>(now, host, peer, identity, kind);
    site_links[identity.get_site_id()].push_back(links[peer].get());
    listener.on_peer_authenticated(identity);
  }

  void on_session_disconnected(TimePoint now, PeerId peer) override {
    auto node = links.extract(peer);
    if (node.empty()) return;
    PeerLink& link = *closed_links.emplace_back(std::move(node.mapped()));
    std::erase(site_links.at(link.get_site()), &link);
    if (site_links.at(link.get_site()).empty()) site_links.erase(link.get_site());
    link.close_link();
    if (link.is_connected()) listener.on_peer_disconnected(now, peer);
  }

  void on_session_packet(TimePoint now, PeerId peer, uint64_t packet_number, ByteSpan plaintext) override {
    if (PeerLink* link = find_link(peer)) link->receive_packet(now, packet_number, plaintext);
  }

  bool accept_frame(TimePoint now, PeerId peer, const FrameInfo& info) override {
    return listener.accept_frame(now, peer, info);
  }

  void on_frame_started(TimePoint now, PeerId peer, const FramePointer& frame) override {
    listener.on_frame_started(now, peer, frame);
  }

  // The uplink's queue needs no notice: it is examined in every advance.
  void on_route_added(TimePoint now, const FramePointer& frame) override { listener.on_route_added(now, frame); }

  void on_frame_extended(TimePoint now, const FramePointer& frame) override {
    const FrameStore::Entry* entry = store.find_entry(frame->get_info());
    if (entry == nullptr) return;
    for (const PeerId recipient : entry->recipients) {
      PeerLink* link = find_link(recipient);
      if (link != nullptr && link->get_path().is_local()) link->get_path().request_send(now);
    }
  }

  void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) override {
    ++statistics.completed_frame_count;
    on_frame_extended(now, frame);
    if (is_viewer) store.release_frame(frame->get_info());
    listener.on_frame_completed(now, peer, frame);
  }

  void request_turn(TimePoint now, const ControlPacer::Turn& turn) {
    PeerLink& link = *links.at(turn.peer);
    if (link.get_path().is_local()) return link.run_timers(now, turn.is_feedback_due);
    link.get_path().set_timer(kNever);
    control_pacer.add_turn(turn);
  }

  TimePoint run_paced_turns(TimePoint now) {
    const auto count_bytes = [this] {
      return std::reduce(statistics.uplink_bytes.begin(), statistics.uplink_bytes.end());
    };
    const auto is_in_use = [this](PeerId peer) {
      const PeerLink* link = find_link(peer);
      return link != nullptr && link->is_in_use();
    };
    while (const auto turn = control_pacer.poll_turn(now, is_in_use)) {
      const uint64_t start_byte_count = count_bytes();
      if (PeerLink* link = find_link(turn->peer)) link->run_timers(now, turn->is_feedback_due);
      // An estimate that is too low must not silence the heartbeats and the feedback that correct it.
      const BitRate rate = std::max(config.uplink_capacity, capacity.get_uplink_pacing_rate());
      control_pacer.charge_turn(now, rate.get_transfer_time(static_cast<double>(count_bytes() - start_byte_count)));
    }
    return control_pacer.get_next_time(now);
  }

  // Serves the viewers inside the studio first. Returns when to call it again.
  TimePoint send_batches(TimePoint now) {
    const size_t max_count = BatchQueue::get_turn_batch_count(now - std::exchange(batch_turn_time, now));
    const uint64_t end_byte_count = statistics.sent_frame_bytes + BatchQueue::kMaxTurnByteCount;
    for (size_t count = 0; count < max_count && statistics.sent_frame_bytes < end_byte_count; ++count) {
      const TimePoint inside_time = context.inside_batches.get_due_time();
      TimePoint uplink_time = context.uplink_batches.get_due_time();
      if (uplink_time <= now) uplink_time = capacity.get_next_uplink_send_time(now);
      if (std::min(inside_time, uplink_time) > now) return std::min(inside_time, uplink_time);
      BatchQueue& batches = inside_time <= now ? context.inside_batches : context.uplink_batches;
      max_batch_wait = std::max(max_batch_wait, now - batches.get_due_time());
      PeerLink* link = find_link(batches.take_viewer());
      if (link == nullptr) continue;
      link->get_path().start_batch();
      link->run_timers(now, /*is_feedback_due=*/false);
    }
    return now;
  }

  void follow_revocations(TimePoint now) {
    const uint64_t version = security.get_revocation_version();
    if (std::exchange(revocation_version, version) == version) return;
    const bool is_overdue = std::exchange(context.has_overdue_list, false);
    for (const auto& [peer, link] : links) {
      if (link->is_connected())
        link->get_revocation_gate().follow_lists(now, is_overdue && link->get_path().get_role() == Role::kEdge);
    }
  }

  TimePoint advance(TimePoint now) {
    latest_time = now;
    capacity.start_turn(now, datagram_sink.get_send_delay());
    TimePoint next_time = sessions.advance(now);
    capacity.record_handshake_total(now, sessions.get_counters().handshake_byte_count);
    closed_links.clear();
    follow_revocations(now);
    store.evict_frames(now);
    while (const auto peer = capacity.poll_due_feedback(now))
      request_turn(now, {.peer = *peer, .is_feedback_due = true});
    while (!context.timers.empty() && context.timers.begin()->first <= now) {
      request_turn(now, {.peer = context.timers.begin()->second});
    }
    next_time = std::min(next_time, run_paced_turns(now));
    next_time = std::min(next_time, uplink_queue.send_transfers(now));
    next_time = std::min(next_time, send_batches(now));
    while (const auto probe = capacity.poll_probe(now)) links.at(probe->peer)->send_padding(now, probe->byte_count);
    next_time = std::min(next_time, capacity.get_next_poll_time());
    if (!context.timers.empty()) next_time = std::min(next_time, context.timers.begin()->first);
    return std::max(next_time, now + 1us);
  }

  TransportConfig config;
  const SecurityProvider& security;
  uint64_t revocation_version = 0;  // As the links' gates know it.
  SiteId site;
  bool is_viewer;
  bool is_edge;
  TransportListener& listener;
  const DatagramSink& datagram_sink;
  TransportStatistics statistics;
  SessionTable sessions;
  CapacityController capacity;
  FrameStore store{config, statistics};
  LinkContext context{config, sessions, capacity, store, statistics, {}};
  SendQueue uplink_queue{context, PathKind::kRemote};
  ControlWriter writer;
  ControlPacer control_pacer;
  RateMeter relay_meter;
  Duration max_batch_wait{};
  TimePoint batch_turn_time = kDistantPast;
  std::unordered_map<PeerId, std::unique_ptr<PeerLink>> links;
  std::unordered_map<SiteId, std::vector<PeerLink*>> site_links;
  std::vector<std::unique_ptr<PeerLink>> closed_links;
  std::vector<PeerId> in_process_peers;
  InProcessPeers* in_process_receiver = nullptr;
  TimePoint latest_time = kDistantPast;  // Of the latest receive_datagram or advance.
};

Transport::Transport(const TransportConfig& config, SecurityProvider& security, DatagramSink& sink,
                     TransportListener& listener)
    : implementation_(std::make_unique<Implementation>(config, security, sink, listener)) {}

Transport::~Transport() = default;

void Transport::receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) {
  implementation_->latest_time = now;
  implementation_->sessions.receive_datagram(now, source, datagram);
}

TimePoint Transport::advance(TimePoint now) {
  return implementation_->advance(now);
}

void Transport::start_dialing(TimePoint now, const SocketAddress& address) {
  implementation_->sessions.start_dialing(now, address);
}

void Transport::stop_dialing(const SocketAddress& address) {
  implementation_->sessions.stop_dialing(address);
}

void Transport::disconnect_peer(TimePoint now, PeerId peer) {
  implementation_->sessions.disconnect_peer(now, peer);
}

void Transport::set_in_process_peers(std::vector<PeerId> peers, InProcessPeers& receiver) {
  implementation_->in_process_peers = std::move(peers);
  implementation_->in_process_receiver = &receiver;
}

void Transport::set_heartbeat_interval(PeerId peer, Duration interval) {
  if (auto* link = implementation_->find_link(peer))
    link->set_heartbeat_interval(implementation_->latest_time, interval);
}

void Transport::set_probing(PeerId peer, bool is_enabled) {
  if (auto* link = implementation_->find_link(peer)) link->set_probing(implementation_->latest_time, is_enabled);
}

void Transport::set_state(TimePoint now, PeerId peer, Topic topic, ByteSpan value, bool is_urgent) {
  if (implementation_->is_in_process(peer))
    return implementation_->in_process_receiver->receive_message(peer, topic, value);
  if (value.size() > kMaxStateSize) return implementation_->statistics.count_drop(DropCause::kMessageOversized);
  if (auto* link = implementation_->find_link(peer)) link->get_control_sender().set_state(now, topic, value, is_urgent);
}

void Transport::send_event(TimePoint now, PeerId peer, Topic topic, ByteSpan event, bool is_redundant) {
  if (implementation_->is_in_process(peer))
    return implementation_->in_process_receiver->receive_message(peer, topic, event);
  if (event.size() > kMaxEventSize) return implementation_->statistics.count_drop(DropCause::kMessageOversized);
  if (auto* link = implementation_->find_link(peer)) link->send_event(now, topic, event, is_redundant);
}

FramePointer Transport::create_frame(const FrameInfo& info, ByteSpan header, ByteSpan payload) {
  FrameStore& store = implementation_->store;
  VIEWCAST_ASSERT(info.size == header.size() + payload.size() && info.size <= kMaxFrameSize);
  VIEWCAST_ASSERT(store.find_entry(info) == nullptr);
  FramePointer frame = store.add_frame(info, info.capture_time);
  frame->write_bytes(info.capture_time, 0, header);
  frame->write_bytes(info.capture_time, header.size(), payload);
  return frame;
}

std::vector<FramePointer> Transport::get_cached_frames(TrackId track) const {
  std::vector<FramePointer> frames = implementation_->store.get_frames(track);
  const TimePoint oldest_time = implementation_->latest_time - implementation_->config.deadline;
  std::erase_if(frames, [&](const FramePointer& frame) { return frame->get_info().capture_time < oldest_time; });
  return frames;
}

void Transport::send_frame(TimePoint now, PeerId peer, const FramePointer& frame, const SendOptions& options) {
  auto* link = implementation_->find_link(peer);
  if (link == nullptr) return;
  link->send_frame(now, frame, options);
  if (!link->get_path().is_local() && !options.is_speculative && link->get_path().get_role() != Role::kEdge &&
      frame->get_info().track.site != implementation_->site) {
    implementation_->relay_meter.add_bytes(now, frame->get_info().size);
  }
}

void Transport::cancel_track(PeerId peer, TrackId track) {
  if (auto* link = implementation_->find_link(peer)) link->cancel_track(track);
}

void Transport::await_keyframe(TimePoint now, PeerId peer, TrackId track) {
  if (auto* link = implementation_->find_link(peer)) link->get_decode_state().await_keyframe(now, track);
}

bool Transport::is_awaiting_keyframe(PeerId peer, TrackId track) const {
  auto* link = implementation_->find_link(peer);
  return link != nullptr && link->get_decode_state().awaits_keyframe(track);
}

std::vector<SendJob> Transport::list_uplink_jobs(TimePoint now) const {
  return implementation_->uplink_queue.list_jobs(now);
}

BitRate Transport::get_relayed_rate(TimePoint now) const {
  return implementation_->relay_meter.get_rate(now);
}

void Transport::set_configured_rates(TimePoint now, BitRate uplink_capacity, BitRate downlink_capacity,
                                     std::optional<BitRate> uplink_limit) {
  implementation_->capacity.set_configured_rates(now, uplink_capacity, downlink_capacity, uplink_limit);
}

void Transport::set_low_latency(bool is_enabled) {
  implementation_->capacity.set_low_latency(is_enabled);
}

void Transport::set_deadline(Duration deadline) {
  implementation_->capacity.set_deadline(deadline);
  implementation_->config.deadline = deadline;
}

void Transport::set_delta_coding(bool is_enabled) {
  implementation_->context.is_delta_coding = is_enabled;
}

void Transport::set_viewer_batching(ViewerBatching batching) {
  implementation_->context.viewer_batching = batching;
}

ViewerBatching Transport::get_viewer_batching() const {
  return implementation_->context.viewer_batching;
}

Duration Transport::take_max_batch_wait() {
  return std::exchange(implementation_->max_batch_wait, {});
}

PeerClock* Transport::find_peer_clock(PeerId peer) {
  auto* link = implementation_->find_link(peer);
  if (link == nullptr || !link->is_connected()) return nullptr;
  return &implementation_->capacity.get_peer_clock(link->get_path().get_id());
}

TimePoint Transport::to_local_time(PeerId peer, TimePoint peer_time) const {
  auto* link = implementation_->find_link(peer);
  if (link == nullptr || !link->is_connected()) return peer_time;
  return implementation_->capacity.to_local_time(link->get_path().get_id(), peer_time);
}

PathStatus Transport::get_path_status(PeerId peer) const {
  const auto* link = implementation_->find_link(peer);
  return link != nullptr ? link->get_status(implementation_->latest_time)
                         : PathStatus{.last_receive_time = kDistantPast};
}

TimePoint Transport::get_last_receive_time(PeerId peer) const {
  if (implementation_->is_in_process(peer)) return implementation_->latest_time;
  auto* link = implementation_->find_link(peer);
  return link != nullptr ? link->get_path().get_last_receive_time() : kDistantPast;
}

TimePoint Transport::find_last_receive_time(SiteId site) const {
  TimePoint time = kDistantPast;
  const auto entry = implementation_->site_links.find(site);
  if (entry == implementation_->site_links.end()) return time;
  for (PeerLink* link : entry->second) time = std::max(time, link->get_path().get_last_receive_time());
  return time;
}

TimePoint Transport::get_acknowledged_send_time(PeerId peer) const {
  if (implementation_->is_in_process(peer)) return implementation_->latest_time;
  auto* link = implementation_->find_link(peer);
  return link != nullptr ? implementation_->capacity.get_acknowledged_send_time(link->get_path().get_id())
                         : kDistantPast;
}

bool Transport::awaits_revocation_list(PeerId peer) const {
  auto* link = implementation_->find_link(peer);
  return link != nullptr && link->get_revocation_gate().awaits_peer_list();
}

void Transport::request_acknowledgement(TimePoint now, PeerId peer) {
  if (auto* link = implementation_->find_link(peer))
    implementation_->capacity.request_reply(now, link->get_path().get_id());
}

BitRate Transport::get_uplink_capacity() const {
  return implementation_->capacity.get_admissible_capacity(implementation_->latest_time, std::nullopt);
}

BitRate Transport::get_downlink_capacity() const {
  return implementation_->capacity.get_downlink_capacity();
}

BitRate Transport::get_admissible_downlink_capacity() const {
  return implementation_->capacity.get_admissible_downlink_capacity();
}

LineCondition Transport::get_uplink_condition() const {
  return implementation_->capacity.get_condition(std::nullopt);
}

LineCondition Transport::get_downlink_condition() const {
  return implementation_->capacity.get_downlink_condition(implementation_->latest_time);
}

std::optional<Duration> Transport::get_max_turn_interval() const {
  const LinkContext& context = implementation_->context;
  if (std::min(context.inside_batches.get_due_time(), context.uplink_batches.get_due_time()) <=
          implementation_->latest_time &&
      implementation_->capacity.get_next_uplink_send_time(implementation_->latest_time) <= implementation_->latest_time)
    return 0us;  // The turn has ended with batches that could leave.
  return implementation_->capacity.get_max_turn_interval(implementation_->latest_time);
}

void Transport::charge_uplink(TimePoint now, const UplinkUsage& usage) {
  implementation_->capacity.charge_uplink(now, usage);
}

void Transport::set_uplink_charging(PeerId peer, bool is_enabled) {
  if (auto* link = implementation_->find_link(peer)) link->get_path().set_uplink_charging(is_enabled);
}

void Transport::charge_uplink_for_viewers(TimePoint now, size_t byte_count) {
  implementation_->capacity.charge_uplink_bytes(now, byte_count);
}

void Transport::set_handshake_limit(std::optional<HandshakeLimit> limit) {
  implementation_->sessions.set_handshake_limit(std::move(limit));
}

void Transport::seed_path(TimePoint now, PeerId peer, const PathSeed& seed) {
  if (auto* link = implementation_->find_link(peer)) link->seed_path(now, seed);
}

void Transport::seed_site(TimePoint now, const SiteSeed& seed) {
  implementation_->capacity.seed_site(now, seed);
}

SiteSeed Transport::get_site_seed() const {
  return implementation_->capacity.get_site_seed();
}

TransportStatistics Transport::get_statistics() const {
  TransportStatistics statistics = implementation_->statistics;
  const SessionCounters& counters = implementation_->sessions.get_counters();
  statistics.count_drop(DropCause::kPacketMalformed, counters.malformed_count);
  statistics.count_drop(DropCause::kPacketUnauthenticated,
                        counters.unknown_connection_count + counters.unauthenticated_count + counters.replayed_count +
                            counters.refused_handshake_count + counters.overload_count);
  statistics.cache_bytes = implementation_->store.get_live_bytes();
  return statistics;
}

const SessionTable& Transport::get_session_table() const {
  return implementation_->sessions;
}

}  // namespace viewcast
