#include "core/capacity/prober.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kProbeDuration = 40ms;
constexpr size_t kMinTrainSize = 3 * kTypicalPacketSize;
// An overshoot takes this long per unit of backlog, so it sends at 1.5 times the rate.
constexpr int kOvershootTimeRatio = 2;
// An overshoot delays frames by tens of milliseconds.
constexpr Duration kOvershootInterval = 5s;
constexpr BitRate kAmpleLocalCapacity = BitRate::from_mbps(500);
// Padding finds no use for capacity beyond this multiple of the configured uplink. Frames that fill it do.
constexpr double kAmpleUplinkRatio = 2;
// After a probe, the uplink stays free of padding for this share of the time that the probe took on it, so that
// handshakes and other unpaced traffic find room.
constexpr double kPauseShare = 0.5;
constexpr double kBudgetShare = 0.05;  // Of the time that frames leave on the uplink.
constexpr Duration kInitialBudget = 1500ms;
constexpr Duration kMaxBudget = 300ms;

BitRate get_path_capacity(const Uplink& uplink, const Path& path) {
  return std::min(path.link.arbiter.get_rate(), path.pacer.uses_uplink() ? uplink.arbiter.get_rate() : kMaxCapacity);
}

bool is_ample(const Uplink& uplink, BitRate capacity) {
  return capacity > uplink.arbiter.get_configured_rate() * kAmpleUplinkRatio;
}

bool is_idle(TimePoint now, const Path& path) {
  return now - path.log.get_frame_send_time() > kIdleTimeout;
}

// Such a probe would fill the queue of the peer's downlink, and the estimate already exceeds what other senders leave
// of that downlink. A new path is probed nevertheless, since its prior may be far too high.
bool exceeds_probe_limit(TimePoint now, const Uplink& uplink, const Path& path) {
  const std::optional<BitRate> limit = path.probes.get_rate_limit();
  const bool is_new = !path.link.arbiter.is_measured() && path.probes.needs_initial_probe(/*is_link_measured=*/false);
  return limit && !is_new && get_path_capacity(uplink, path) > path.log.get_mean_rate(now) + *limit;
}

bool is_probe_possible(TimePoint now, const Uplink& uplink, const Path& path) {
  return path.probes.is_probe_allowed() && path.clock.is_ready() && !path.link.arbiter.has_responsive_traffic() &&
         !exceeds_probe_limit(now, uplink, path);
}

// When the last probe has been reported and fitted.
TimePoint get_result_time(const Path& path) {
  return path.probes.get_probe_time() + path.delays.get_round_trip_time() + kFitDelay;
}

// A test that has not reproduced the drop_backlog is repeated at growing intervals until the lease expires.
Duration get_drop_test_interval(TimePoint now, const CapacityArbiter& arbiter) {
  return std::clamp((now - arbiter.get_confirmed_time()) / 2, kSettlingTime, kOvershootInterval);
}

// While frames fill the uplink, only links that may limit them are worth padding.
TimePoint get_link_probe_time(TimePoint now, const Uplink& uplink, const Path& path, bool is_uplink_busy,
                              BitRate earlier_rate) {
  const bool is_local = path.kind == PathKind::kLocal;
  const CapacityArbiter& link = path.link.arbiter;
  if (!is_probe_possible(now, uplink, path) || (is_local && !link.is_measured())) return kNever;
  const BitRate capacity = path.link.arbiter.get_rate();
  const bool is_limiting = path.log.get_mean_rate(now) > capacity * kBusyUtilization;
  if (!is_local && !is_limiting && is_ample(uplink, capacity)) return kNever;
  const bool is_recovering =
      capacity <
      std::max(link.get_peak_rate(now), std::min(earlier_rate, uplink.arbiter.get_rate())) * kMinRevertedRatio;
  const bool is_eligible = is_limiting || is_recovering || is_local || !is_uplink_busy;
  const bool is_new = !is_local && path.probes.needs_initial_probe(link.is_measured());
  if (is_eligible && (link.needs_probe() || is_new)) return get_result_time(path);
  if (is_local && !is_limiting && capacity > kAmpleLocalCapacity) return kNever;

  // A decrease may be a mistake or short-lived, so probes follow it at growing intervals.
  Duration interval = std::clamp((now - link.get_decrease_time()) / 2, kSettlingTime,
                                 is_uplink_busy ? kEvidenceLifetime : kEvidenceLifetime / 2);
  // Padding inside the site costs no uplink.
  if (is_limiting || is_recovering || is_local) interval = kSettlingTime;
  // On an idle path an overshoot delays no frame, and only a probe can end the refusal of its streams.
  if (link.get_model().drop_backlog && !(is_recovering && is_idle(now, path)))
    interval = std::max(interval, kOvershootInterval);
  if (link.is_drop_test_due(now)) interval = get_drop_test_interval(now, link);
  const TimePoint last_test_time = std::max({path.probes.get_probe_time(), link.get_confirmed_time(), path.start_time});
  return std::max(last_test_time + interval, get_result_time(path));
}

Duration get_uplink_probe_interval(TimePoint now, const CapacityArbiter& uplink) {
  if (uplink.is_drop_test_due(now)) return get_drop_test_interval(now, uplink);
  if (!uplink.is_below_configured_rate()) return Duration::max();
  return uplink.get_model().drop_backlog ? kOvershootInterval : kSettlingTime;
}

// The widest link shows the uplink best.
Path* select_uplink_probe_path(TimePoint now, const Uplink& uplink) {
  Path* widest = nullptr;
  for (Path* path : uplink.paths) {
    if (is_probe_possible(now, uplink, *path) &&
        (widest == nullptr || path->link.arbiter.get_rate() > widest->link.arbiter.get_rate())) {
      widest = path;
    }
  }
  return widest;
}

}  // namespace

std::optional<ProbeRequest> Prober::poll_probe(TimePoint now, Uplink& uplink, std::span<Path* const> local_paths) {
  if (now < next_poll_time_) return std::nullopt;
  if (path_ != nullptr && now >= end_time_) {
    const TimePoint probe_time = std::exchange(path_, nullptr)->probes.get_probe_time();
    next_poll_time_ = now + from_seconds(to_seconds(start_budget_ - budget_) * kPauseShare);
    // Probes of a reduced uplink ignore the budget. Their debt would block link probes long after its recovery.
    if (uplink_probe_time_ == probe_time) budget_ = std::max(budget_, std::min<Duration>(start_budget_, 0us));
    if (next_poll_time_ > now) return std::nullopt;
  }
  if (path_ == nullptr) start_next_probe(now, uplink, local_paths);
  if (path_ == nullptr) return std::nullopt;
  const BacklogExtension extension = get_extension(now);
  const size_t allowance = path_->pacer.get_allowance(now, path_->link, extension);
  if (allowance == 0) {
    next_poll_time_ = path_->pacer.get_send_time(now, path_->link, extension);
    return std::nullopt;
  }
  // On a very slow path the paced backlog holds too few packets to show a dispersion.
  const bool is_slow = get_path_capacity(uplink, *path_).get_byte_count(kPacedBacklog) < kMinTrainSize;
  const size_t byte_count = is_slow ? kMinTrainSize : allowance;
  if (path_->pacer.uses_uplink()) {
    budget_ -= uplink.arbiter.get_rate().get_transfer_time(static_cast<double>(byte_count));
  }
  return ProbeRequest{.peer = path_->peer, .byte_count = byte_count};
}

void Prober::remove_path(const Path& path) {
  if (path_ == &path) path_ = nullptr;
  if (path.kind == PathKind::kLocal || !path.link.arbiter.is_measured()) return;
  const TimePoint time = path.log.get_acknowledged_send_time();
  closed_links_[path.clock.get_peer_site()] = {time,
                                               std::max(path.link.arbiter.get_peak_rate(time), get_earlier_rate(path))};
}

// What an earlier session to the same site measured, or 0.
BitRate Prober::get_earlier_rate(const Path& path) const {
  const auto link = closed_links_.find(path.clock.get_peer_site());
  return link != closed_links_.end() ? link->second.rate : BitRate{};
}

void Prober::start_next_probe(TimePoint now, Uplink& uplink, std::span<Path* const> local_paths) {
  std::erase_if(closed_links_, [&](const auto& entry) { return now - entry.second.time > kEvidenceLifetime; });
  refill_budget(now);
  measure_utilization(now, uplink);
  const bool is_uplink_busy = uplink_utilization_ > kBusyUtilization;
  TimePoint earliest_time = kNever;
  // Among many local paths feedback arrives in every turn, and each would start this search again.
  constexpr size_t kMinPolledLocalPathCount = 64;
  bool has_candidate = local_paths.size() >= kMinPolledLocalPathCount;
  const auto consider_path = [&](Path* path, TimePoint time) {
    // A local path that needs no probe is considered again at its next feedback.
    has_candidate |= path->probes.is_enabled() && (path->kind == PathKind::kRemote || time != kNever);
    if (time > now) return;
    // Sites that start together would otherwise probe the same downlink at the same time.
    time -= from_seconds(random_.draw_uniform(0, to_seconds(kReportInterval)));
    if (time >= earliest_time) return;
    earliest_time = time;
    path_ = path;
  };
  const bool is_shared = uplink.arbiter.has_responsive_traffic();
  const bool has_budget = budget_ > 0us && !is_shared && !uplink.drainer.has_drained_recently(now);
  for (Path* path : local_paths) {
    if (budget_ > 0us || !path->pacer.uses_uplink())
      consider_path(path, get_link_probe_time(now, uplink, *path, is_uplink_busy, {}));
  }
  for (Path* path : uplink.paths)
    consider_path(
        path, has_budget ? get_link_probe_time(now, uplink, *path, is_uplink_busy, get_earlier_rate(*path)) : kNever);

  const bool is_uplink_due =
      (uplink.arbiter.needs_probe() && (is_uplink_busy || !is_ample(uplink, uplink.arbiter.get_rate()))) ||
      now - std::max(uplink_probe_time_, uplink.arbiter.get_confirmed_time()) >
          get_uplink_probe_interval(now, uplink.arbiter);
  if (Path* widest = is_uplink_due && !is_shared ? select_uplink_probe_path(now, uplink) : nullptr;
      widest != nullptr && now >= get_result_time(*widest) && now >= uplink.arbiter.get_evidence_time()) {
    path_ = widest;
    uplink_probe_time_ = now;
    uplink.arbiter.record_probe();
  }
  if (path_ == nullptr) {
    next_poll_time_ =
        has_candidate ? now + from_seconds(to_seconds(kReportInterval) * random_.draw_uniform(0.5, 1.5)) : kNever;
    return;
  }
  start_probe(now, uplink);
}

void Prober::start_probe(TimePoint now, const Uplink& uplink) {
  start_budget_ = budget_;
  // Data tracks are not paced by the estimate. If they fill a stale one, only a probe on top of them can raise it.
  const Duration backlog = path_->link.queue.get_backlog(now);
  const bool is_filled_by_tracks = is_low_latency_ && is_idle(now, *path_) &&
                                   path_->log.get_mean_rate(now) > path_->link.arbiter.get_rate() * kBusyUtilization;
  track_backlog_ = is_filled_by_tracks ? backlog + kPacedBacklog : 0us;
  path_->probes.record_probe(now);
  path_->link.arbiter.record_probe();
  const BottleneckModel& model = (uplink_probe_time_ == now ? uplink.arbiter : path_->link.arbiter).get_model();
  is_overshooting_ = model.drop_backlog.value_or(kMaxDropBacklog) < kMaxDropBacklog;
  const BitRate capacity = get_path_capacity(uplink, *path_);
  // The backlog rises by whole trains, so on a slow path a smaller margin could not refute the drop_backlog.
  const Duration margin = std::max(kPacedBacklog / 2, capacity.get_transfer_time(kMinTrainSize));
  const Duration min_duration =
      is_overshooting_ ? kOvershootTimeRatio * (*model.drop_backlog + margin) : kProbeDuration + model.burst_time;
  end_time_ = now + std::min(std::max(capacity.get_transfer_time(kMinByteCount), min_duration), kShortWindow);
}

BacklogExtension Prober::get_extension(TimePoint now) const {
  const TimePoint start_time = path_->probes.get_probe_time();
  const Duration overshoot = is_overshooting_ ? (now - start_time) / kOvershootTimeRatio : 0us;
  const BottleneckModel& link = path_->link.arbiter.get_model();
  // No frame waits behind the padding on an idle path, but a longer backlog could overflow a queue that tracks share.
  const bool has_tracks = is_low_latency_ && path_->pacer.uses_uplink();
  const Duration idle_extension = is_idle(now, *path_) && !has_tracks ? link.paced_backlog * 3 / 2 : 0us;
  return {.link = track_backlog_ + (link.drop_backlog ? overshoot : idle_extension),
          .uplink = uplink_probe_time_ == start_time ? overshoot : 0us};
}

void Prober::measure_utilization(TimePoint now, const Uplink& uplink) {
  if (now - utilization_time_ < kIdleTimeout) return;
  const auto byte_count = static_cast<double>(std::exchange(frame_byte_count_, 0));
  uplink_utilization_ = byte_count / uplink.arbiter.get_rate().get_byte_count(now - utilization_time_);
  utilization_time_ = now;
}

void Prober::refill_budget(TimePoint now) {
  if (refill_time_ == kDistantPast) {
    budget_ = kInitialBudget;
  } else {
    const Duration refill =
        from_seconds(to_seconds(now - refill_time_) * kBudgetShare * std::max(kBudgetShare, 1 - uplink_utilization_));
    // What the start has left of the initial budget expires within a few seconds.
    budget_ = budget_ < kMaxBudget ? budget_ + std::min(refill, kMaxBudget - budget_)
                                   : std::max(kMaxBudget, budget_ - (3 * refill));
  }
  refill_time_ = now;
}

}  // namespace viewcast
