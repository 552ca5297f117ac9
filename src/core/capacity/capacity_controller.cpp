// Wires the parts together.
#include "core/capacity/capacity_controller.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "core/base/error.h"
#include "core/capacity/capacity_fitter.h"
#include "core/capacity/control_meter.h"
#include "core/capacity/feedback_reader.h"
#include "core/capacity/feedback_scheduler.h"
#include "core/capacity/prober.h"
#include "core/capacity/shared_hop_limiter.h"

namespace viewcast {
namespace {

constexpr BitRate kLocalPriorCapacity = BitRate::from_mbps(4000);
constexpr BitRate kInitialBurstLimit = BitRate::from_mbps(200);
// However many senders share a receiver, each may send a frame in a quarter of its period.
constexpr double kMinBurstToMeanRatio = 4;

}  // namespace

class CapacityController::Implementation {
 public:
  explicit Implementation(const CapacityConfig& config)
      : uplink_{{CapacityArbiter(config.uplink_capacity, config.uplink_limit.value_or(kMaxCapacity))}},
        downlink_(config.downlink_capacity),
        prober_(config.seed),
        receive_buffer_(config.receive_buffer_size),
        may_share_local_hops_(config.may_share_local_hops) {}

 private:
  friend class CapacityController;

  [[nodiscard]] Path& get_path(PathId id) const { return *paths_[static_cast<size_t>(id)]; }
  std::vector<Path*>& get_paths(PathKind kind) { return kind == PathKind::kRemote ? uplink_.paths : local_paths_; }
  CapacityArbiter& get_arbiter(std::optional<PathId> id) { return id ? get_path(*id).link.arbiter : uplink_.arbiter; }
  UplinkLog* find_uplink_log(const Path& path) { return path.kind == PathKind::kRemote ? &uplink_.log : nullptr; }

  static void apply_burst_limit(TimePoint now, Path& path, std::optional<BitRate> burst_limit) {
    path.pacer.set_peak_rate(burst_limit);
    if (path.kind == PathKind::kRemote) return;
    path.pacer.set_min_peak_rate(path.log.get_mean_rate(now) * kMinBurstToMeanRatio);
  }

  void run_detectors(TimePoint now, Path& path, const Feedback& feedback, Duration excess_delay) {
    path.link.arbiter.set_idle(now - path.log.get_frame_send_time() > kIdleTimeout);
    path.overload.examine_path(now, path, uplink_, excess_delay);
    if (feedback.has_downlink_decreased) {
      path.link.drops.withdraw_recent_fits(now, path.link.arbiter);
      // The overflow has passed for random loss, whose parity would prolong it.
      if (feedback.burst_limit) {
        path.loss.seed_loss_ratio(0);
        path.downlink_overflow_time = now;
      }
    }
    path.link.arbiter.record_excess_delay(now, excess_delay);
    if (path.kind == PathKind::kLocal) {
      if (may_share_local_hops_) shared_hop_limiter_.update_limits(now, local_paths_);
      return CapacityFitter::fit_local_path(now, path);
    }
    update_turn_interval(now, path);
    CapacityArbiter& arbiter = uplink_.arbiter;
    arbiter.record_excess_delay(now, excess_delay);
    fitter_.fit_remote_paths(now, uplink_);
    // The responses to an overload drain the queue themselves. With much other traffic, the queue is their evidence.
    const TimePoint send_time = path.log.get_acknowledged_send_time();
    if (send_time >= arbiter.get_evidence_time() && !arbiter.has_responsive_traffic() &&
        arbiter.get_rate() == arbiter.get_committed_rate() && arbiter.get_rate() >= arbiter.get_configured_rate()) {
      uplink_.drainer.record_excess_delay(now, path.peer, send_time, excess_delay, uplink_.queue);
    }
  }

  void update_turn_interval(TimePoint now, const Path& path) {
    const Duration limit = path.pacer.get_min_backlog_limit(path.link);
    if (limit >= paced_backlog_ || now - path.log.get_bulk_send_time() > kIdleTimeout) return;
    const Duration interval = VirtualQueue::get_train_duration(limit) / 2;
    if (interval > turn_interval_ && now < turn_interval_expiry_time_) return;
    turn_interval_ = interval;
    turn_interval_expiry_time_ = now + kIdleTimeout;
  }

  Uplink uplink_;
  DownlinkEstimator downlink_;
  CapacityFitter fitter_;
  SharedHopLimiter shared_hop_limiter_;
  Prober prober_;
  ControlMeter sent_control_;
  ControlMeter received_control_;
  std::vector<std::unique_ptr<Path>> paths_;  // By PathId; null if the PathId is free.
  std::vector<Path*> local_paths_;
  FeedbackScheduler scheduler_;
  SendDelayLog send_delays_;
  ReceiveBufferAllocator receive_buffer_;
  bool may_share_local_hops_;
  uint64_t handshake_byte_count_ = 0;
  Duration paced_backlog_ = kPacedBacklog;
  Duration turn_interval_{};
  TimePoint turn_interval_expiry_time_ = kDistantPast;
};

CapacityController::CapacityController(const CapacityConfig& config)
    : implementation_(std::make_unique<Implementation>(config)) {}

CapacityController::~CapacityController() = default;

PathId CapacityController::add_path(TimePoint now, PeerId peer, PathKind kind) {
  Implementation& self = *implementation_;
  auto slot = std::ranges::find(self.paths_, nullptr, &std::unique_ptr<Path>::get);
  if (slot == self.paths_.end()) slot = self.paths_.emplace(slot);
  const bool is_remote = kind == PathKind::kRemote;
  *slot = std::make_unique<Path>(
      Path{.peer = peer,
           .kind = kind,
           .start_time = now,
           .link = {CapacityArbiter(is_remote ? get_prior_capacity(self.uplink_) : kLocalPriorCapacity)},
           .pacer = PathPacer(is_remote ? &self.uplink_ : nullptr),
           .clock = PathClock(kind)});
  if (is_remote) (*slot)->link.arbiter.set_paced_backlog(self.paced_backlog_);
  if (!is_remote) (*slot)->pacer.set_peak_rate(kInitialBurstLimit);
  self.get_paths(kind).push_back(slot->get());
  const PathId id{static_cast<uint32_t>(slot - self.paths_.begin())};
  self.scheduler_.add_path(now, id, kind);
  return id;
}

void CapacityController::remove_path(PathId path_id) {
  Implementation& self = *implementation_;
  Path& path = self.get_path(path_id);
  self.prober_.remove_path(path);
  self.shared_hop_limiter_.remove_path(path);
  self.scheduler_.remove_path(path_id);
  std::erase(self.get_paths(path.kind), &path);
  self.paths_[static_cast<size_t>(path_id)].reset();
}

void CapacityController::set_peer_site(PathId path_id, SiteId site) {
  implementation_->get_path(path_id).clock.set_peer_site(site);
}

void CapacityController::set_probing(PathId path_id, bool is_enabled) {
  implementation_->get_path(path_id).probes.set_enabled(is_enabled);
}

void CapacityController::set_uplink_charging(PathId path_id, bool is_enabled) {
  Path& path = implementation_->get_path(path_id);
  if (path.kind == PathKind::kLocal) path.pacer.set_charged_uplink(is_enabled ? &implementation_->uplink_ : nullptr);
}

void CapacityController::set_deadline(Duration deadline) {
  implementation_->shared_hop_limiter_.set_deadline(deadline);
}

void CapacityController::set_low_latency(bool is_enabled) {
  Implementation& self = *implementation_;
  self.prober_.set_low_latency(is_enabled);
  const Duration backlog = is_enabled ? kPacedBacklog / 2 : kPacedBacklog;
  if (std::exchange(self.paced_backlog_, backlog) == backlog) return;
  self.uplink_.arbiter.set_paced_backlog(backlog);
  for (Path* path : self.uplink_.paths) path->link.arbiter.set_paced_backlog(backlog);
}

void CapacityController::record_sent_packet(TimePoint now, PathId path_id, uint64_t packet_number, size_t wire_size,
                                            PacketKind kind) {
  Implementation& self = *implementation_;
  Path& path = self.get_path(path_id);
  const bool is_remote = path.kind == PathKind::kRemote;
  const bool is_queued_in_uplink = is_remote && !self.uplink_.arbiter.get_model().drop_backlog;
  const bool is_mtu_probe = kind == PacketKind::kProbe && !self.prober_.is_probing(path);
  const SentPacket packet{.peer = path.peer,
                          .number = packet_number,
                          .wire_size = wire_size,
                          .kind = is_mtu_probe ? PacketKind::kControl : kind,
                          .backlog = path.pacer.charge_packet(now, path.link, wire_size),
                          .uplink_backlog = is_queued_in_uplink ? self.uplink_.queue.get_backlog(now) : 0us,
                          .is_overshoot = self.prober_.is_probing(path) && self.prober_.is_overshooting()};
  path.log.record_packet(now, packet, self.find_uplink_log(path));
  if (!is_remote && path.pacer.uses_uplink())
    append_uplink_train(self.uplink_.log, {.send_time = now, .byte_count = wire_size});
  if (is_mtu_probe) return path.loss.exclude_packet(now);
  if (kind == PacketKind::kControl) {
    if (path.pacer.uses_uplink()) self.sent_control_.record_packet(now, wire_size, get_uplink_pacing_rate());
    return;
  }
  if (is_remote && kind == PacketKind::kFrame) self.prober_.record_frame_bytes(wire_size);
  // A sender of frames writes blocks too: their timestamps feed the peer's clock and downlink estimate.
  self.scheduler_.request_block(path_id, now + kTimestampInterval);
}

void CapacityController::record_lost_packets(PathId path_id, uint64_t first_packet_number, uint32_t packet_count) {
  Path& path = implementation_->get_path(path_id);
  path.log.record_lost_packets(first_packet_number, packet_count, implementation_->find_uplink_log(path));
}

void CapacityController::record_send_backlog(TimePoint now, std::optional<PathId> path_id, size_t byte_count) {
  if (path_id) {
    // A policed downlink gives a new sender no share until its next report, by which time the queued frames may leave.
    // Where the downlink has overflowed, a backlog of several frames must not lift a sender above its mean rate.
    Path& path = implementation_->get_path(*path_id);
    const Duration drain_time = now - path.downlink_overflow_time < kEvidenceLifetime ? kShortWindow : kReportInterval;
    path.pacer.set_min_peak_rate(BitRate::from_transfer(static_cast<double>(byte_count), drain_time));
  }
  CapacityArbiter& arbiter = implementation_->get_arbiter(path_id);
  arbiter.record_send_backlog(now, arbiter.get_pacing_rate().get_transfer_time(static_cast<double>(byte_count)));
}

void CapacityController::record_received_packet(TimePoint now, PathId path_id, uint64_t packet_number, size_t wire_size,
                                                PacketKind kind) {
  Implementation& self = *implementation_;
  Path& path = self.get_path(path_id);
  const bool is_remote = path.kind == PathKind::kRemote;
  const bool is_contended =
      is_remote &&
      self.downlink_.record_packet(path.downlink_flow, {.arrival_time = now,
                                                        .site = path.clock.get_peer_site(),
                                                        .wire_size = wire_size,
                                                        .kind = kind,
                                                        .lost_count = path.arrivals.count_lost_packets(packet_number)});
  if (is_remote && kind == PacketKind::kControl) {
    self.received_control_.record_packet(now, wire_size, self.downlink_.get_capacity());
  }
  path.arrivals.record_packet(now, packet_number, kind, is_contended);
  const bool needs_credit = !is_remote && kind == PacketKind::kFrame &&
                            self.receive_buffer_.record_frame_packet(now, path.buffer_use, wire_size);
  self.scheduler_.request_block(path_id, needs_credit ? now : path.arrivals.get_report_time());
  self.scheduler_.expedite_block(now, path_id);
}

void CapacityController::start_turn(TimePoint now, Duration previous_send_delay) {
  implementation_->send_delays_.start_turn(now, previous_send_delay);
}

void CapacityController::record_handshake_total(TimePoint now, uint64_t byte_count) {
  Implementation& self = *implementation_;
  charge_uplink(now, {.byte_count = byte_count - std::exchange(self.handshake_byte_count_, byte_count)});
}

void CapacityController::charge_uplink_bytes(TimePoint now, size_t byte_count) {
  Uplink& uplink = implementation_->uplink_;
  if (byte_count == 0 || uplink.paths.empty()) return;
  uplink.queue.add_bytes(now, uplink.arbiter.get_model(), byte_count);
  append_uplink_train(uplink.log, {.send_time = now, .byte_count = byte_count});
}

void CapacityController::charge_uplink(TimePoint now, const UplinkUsage& usage) {
  Uplink& uplink = implementation_->uplink_;
  if (usage.byte_count == 0 || uplink.paths.empty()) return;
  charge_uplink_bytes(now, usage.byte_count);
  implementation_->sent_control_.record_packet(now, usage.control_byte_count, uplink.arbiter.get_rate());
  const auto handshake_byte_count = static_cast<double>(usage.byte_count - usage.control_byte_count);
  uplink.handshake_load_end_time = std::min(
      now + kLongWindow, std::max(now, uplink.handshake_load_end_time) +
                             (uplink.arbiter.get_rate() * kRateTolerance).get_transfer_time(handshake_byte_count));
  // A late report puts a queue into the log where there was none, which would look like spare capacity.
  if (usage.is_draining) uplink.arbiter.discard_evidence(now);
}

size_t CapacityController::write_feedback(TimePoint now, PathId path_id, MutableByteSpan output) {
  VIEWCAST_ASSERT(output.size() >= kMaxFeedbackSize);
  Implementation& self = *implementation_;
  Path& path = self.get_path(path_id);
  Feedback feedback{.send_time = now,
                    .is_reply_requested = self.scheduler_.take_reply_request(path_id) || !path.clock.is_ready()};
  if (path.kind == PathKind::kLocal) {
    feedback.burst_limit = self.receive_buffer_.get_peak_rate(now);
    feedback.credit_size = self.receive_buffer_.grant_credit(now, path.buffer_use);
  } else {
    feedback.is_downlink_full = self.downlink_.is_full(now);
    feedback.burst_limit = self.downlink_.get_peak_rate(now, path.downlink_flow);
    feedback.probe_limit = self.downlink_.get_probe_limit();
    feedback.has_downlink_decreased = self.downlink_.has_decreased(now);
  }
  path.arrivals.take_reports(feedback);
  self.scheduler_.record_block(now, path_id, path.clock.is_ready());
  const ByteVector block = encode_feedback(feedback);
  std::ranges::copy(block, output.begin());
  return block.size();
}

bool CapacityController::is_feedback_due(TimePoint now, PathId path_id) const {
  return implementation_->scheduler_.is_block_due(now, path_id);
}

bool CapacityController::is_feedback_useful(TimePoint now, PathId path_id) const {
  return implementation_->scheduler_.is_block_useful(now, path_id);
}

bool CapacityController::read_feedback(TimePoint now, PathId path_id, ByteSpan block) {
  Implementation& self = *implementation_;
  Path& path = self.get_path(path_id);
  const std::optional<Feedback> feedback = decode_feedback(block);
  if (!feedback) return false;
  if (feedback->is_reply_requested) {
    self.scheduler_.request_block(path_id, now);
    self.scheduler_.expedite_block(now, path_id);
  }
  Implementation::apply_burst_limit(now, path, feedback->burst_limit);
  path.probes.set_peer_downlink_full(feedback->is_downlink_full);
  path.probes.set_rate_limit(feedback->probe_limit);
  if (path.kind == PathKind::kRemote) {
    self.downlink_.record_transit_time(now, path.peer, path.clock.get_peer_site(), path.downlink_flow,
                                       now - feedback->send_time);
  }
  const std::optional<Duration> excess_delay =
      apply_feedback(now, *feedback, path, self.send_delays_, find_shared_arbiter(self.uplink_, path) != nullptr);
  path.clock.update_readiness();
  if (!excess_delay) return true;
  if (feedback->credit_size > 0)
    path.pacer.set_credit(now, feedback->credit_size, path.log.get_unreported_byte_count());
  self.run_detectors(now, path, *feedback, *excess_delay);
  if (path.probes.is_enabled() && self.prober_.get_next_poll_time() == kNever) self.prober_.request_poll(now);
  return true;
}

void CapacityController::request_reply(TimePoint now, PathId path_id) {
  implementation_->scheduler_.request_reply(now, path_id);
}

TimePoint CapacityController::get_acknowledged_send_time(PathId path_id) const {
  return implementation_->get_path(path_id).log.get_acknowledged_send_time();
}

std::optional<PeerId> CapacityController::poll_due_feedback(TimePoint now) {
  const std::optional<PathId> path_id = implementation_->scheduler_.poll_due_path(now);
  if (!path_id) return std::nullopt;
  return implementation_->get_path(*path_id).peer;
}

size_t CapacityController::get_send_allowance(TimePoint now, PathId path_id) const {
  const Path& path = implementation_->get_path(path_id);
  return path.pacer.get_allowance(now, path.link);
}

TimePoint CapacityController::get_next_send_time(TimePoint now, PathId path_id) const {
  const Path& path = implementation_->get_path(path_id);
  return path.pacer.get_send_time(now, path.link);
}

TimePoint CapacityController::get_next_uplink_send_time(TimePoint now) const {
  return implementation_->uplink_.pacer.get_send_time(now, implementation_->uplink_);
}

void CapacityController::record_uplink_wakeup_delay(Duration delay) {
  implementation_->uplink_.pacer.record_wakeup_delay(delay);
}

BitRate CapacityController::get_pacing_rate(PathId path_id) const {
  const Path& path = implementation_->get_path(path_id);
  return path.pacer.get_rate(path.link);
}

BitRate CapacityController::get_uplink_pacing_rate() const {
  return implementation_->uplink_.arbiter.get_rate();
}

std::optional<ProbeRequest> CapacityController::poll_probe(TimePoint now) {
  Implementation& self = *implementation_;
  return self.prober_.poll_probe(now, self.uplink_, self.local_paths_);
}

TimePoint CapacityController::get_next_poll_time() const {
  const Implementation& self = *implementation_;
  return std::min(self.prober_.get_next_poll_time(), self.scheduler_.get_next_poll_time());
}

bool CapacityController::is_path_ready(PathId path_id) const {
  return implementation_->get_path(path_id).clock.is_ready();
}

PeerClock& CapacityController::get_peer_clock(PathId path_id) {
  return implementation_->get_path(path_id).clock.get_peer_clock();
}

TimePoint CapacityController::to_local_time(PathId path_id, TimePoint peer_time) const {
  return implementation_->get_path(path_id).clock.get_peer_clock().to_local_time(peer_time);
}

Duration CapacityController::get_clock_error(TimePoint now, PathId path_id) const {
  return implementation_->get_path(path_id).clock.get_error_bound(now);
}

PathEstimate CapacityController::get_path_estimate(PathId path_id) const {
  const Path& path = implementation_->get_path(path_id);
  const BitRate limit = path.kind == PathKind::kLocal ? path.link.arbiter.get_pacing_limit() : kMaxCapacity;
  return {.one_way_delay = path.delays.get_one_way_delay(),
          .inbound_delay = path.delays.get_inbound_delay(),
          .queue_delay = path.delays.get_queue_delay(),
          .round_trip_time = path.delays.get_round_trip_time(),
          .capacity = std::min(path.link.arbiter.get_committed_rate(), limit),
          .loss_ratio = path.loss.get_loss_ratio(),
          .mean_loss_burst_length = path.loss.get_mean_burst_length(),
          .lost_packet_count = path.log.get_samples().empty() ? 0 : path.log.get_samples().back().lost_count,
          .loss_counts = path.loss_counts};
}

BitRate CapacityController::get_uplink_capacity() const {
  return implementation_->sent_control_.get_net_capacity(implementation_->uplink_.arbiter.get_committed_rate());
}

BitRate CapacityController::get_admissible_capacity(TimePoint now, std::optional<PathId> path_id) const {
  if (!path_id) return implementation_->uplink_.arbiter.get_admissible_rate(now, get_uplink_capacity());
  const CapacityArbiter& arbiter = implementation_->get_path(*path_id).link.arbiter;
  return arbiter.get_admissible_rate(now, arbiter.get_committed_rate());
}

double CapacityController::get_utilization(TimePoint now, PathId path_id) const {
  Path& path = implementation_->get_path(path_id);
  if (path.probes.is_peer_downlink_full() || find_shared_arbiter(implementation_->uplink_, path) != nullptr) return 1;
  return std::max(implementation_->prober_.get_uplink_utilization(),
                  path.log.get_mean_rate(now) / path.link.arbiter.get_rate());
}

LineCondition CapacityController::get_condition(std::optional<PathId> path_id) const {
  return implementation_->get_arbiter(path_id).get_condition();
}

LineCondition CapacityController::get_downlink_condition(TimePoint now) const {
  return implementation_->downlink_.get_condition(now);
}

std::optional<Duration> CapacityController::get_max_turn_interval(TimePoint now) const {
  const Implementation& self = *implementation_;
  return now < self.turn_interval_expiry_time_ ? std::optional(self.turn_interval_) : std::nullopt;
}

BitRate CapacityController::get_downlink_capacity() const {
  return implementation_->received_control_.get_net_capacity(implementation_->downlink_.get_usable_capacity());
}

BitRate CapacityController::get_admissible_downlink_capacity() const {
  return implementation_->received_control_.get_net_capacity(implementation_->downlink_.get_admissible_capacity());
}

void CapacityController::set_configured_rates(TimePoint now, BitRate uplink_capacity, BitRate downlink_capacity,
                                              std::optional<BitRate> uplink_limit) {
  implementation_->uplink_.arbiter.record_configuration(now, uplink_capacity, uplink_limit.value_or(kMaxCapacity));
  implementation_->downlink_.set_configured_capacity(downlink_capacity);
}

void CapacityController::seed_path(TimePoint now, PathId path_id, const PathSeed& seed) {
  Path& path = implementation_->get_path(path_id);
  path.link.arbiter.record_seed(now, seed.capacity);
  path.loss.continue_estimate(seed.loss_ratio, seed.mean_loss_burst_length);
  path.delays.continue_estimate(now, seed.one_way_delay);
  path.probes.skip_initial_probes(now);
}

void CapacityController::seed_site(TimePoint now, const SiteSeed& seed) {
  Implementation& self = *implementation_;
  self.uplink_.arbiter.record_seed(now, seed.uplink_rate);
  self.sent_control_.set_rate(seed.uplink_control_rate);
  self.downlink_.set_capacity(seed.downlink_rate);
  self.received_control_.set_rate(seed.downlink_control_rate);
}

SiteSeed CapacityController::get_site_seed() const {
  const Implementation& self = *implementation_;
  return {.uplink_rate = self.uplink_.arbiter.get_committed_rate(),
          .uplink_control_rate = self.sent_control_.get_rate(),
          .downlink_rate = self.downlink_.get_capacity(),
          .downlink_control_rate = self.received_control_.get_rate()};
}

}  // namespace viewcast
