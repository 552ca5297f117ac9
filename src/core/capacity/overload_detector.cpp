#include "core/capacity/overload_detector.h"

#include <algorithm>
#include <utility>

#include "core/capacity/burst_overflow.h"
#include "core/capacity/sample_interval.h"

namespace viewcast {
namespace {

constexpr Duration kMinOverflowTime = 70ms;
constexpr Duration kTestPause = 30ms;  // As a backlog: 20 ms more than pacing allows.
constexpr Duration kRefillTestTime = 4 * kReportInterval;

// The shortest interval that ends at the newest sample, queued throughout, and satisfies `is_conclusive`.
std::optional<SampleInterval> find_queued_interval(const Path& path, TimePoint evidence_time, auto is_conclusive) {
  const auto& samples = path.log.get_samples();
  const uint64_t last_index = samples.get_end_index() - 1;
  for (uint64_t index = last_index + 1; index-- > samples.get_begin_index();) {
    if (get_queue_delay(path, samples[index]) < kCongestedDelay) break;
    const SampleInterval interval(path, index, last_index);
    if (interval.get_start_time() < evidence_time || interval.get_send_span() > kReactionTime) break;
    if (std::min(interval.get_send_span(), interval.get_arrival_span()) >= kMinOverflowTime &&
        interval.get_packet_count() >= kMinPacketCount && is_conclusive(interval)) {
      return interval;
    }
  }
  return std::nullopt;
}

// Nothing arrived for a while: an outage or a paused peer, not a slow bottleneck.
bool contains_outage(const Path& path, const SampleInterval& interval) {
  const double mean_gap_s =
      to_seconds(interval.get_arrival_span()) / std::max(1.0, interval.get_packet_count() - interval.get_lost_count());
  const Duration max_gap = std::max(interval.get_arrival_span() * 2 / 3, from_seconds(3 * mean_gap_s));
  const uint64_t end_index = path.log.get_samples().get_end_index();
  for (uint64_t index = path.log.find_sample_index(interval.get_start_time()) + 1; index < end_index; ++index) {
    if (SampleInterval(path, index - 1, index).get_arrival_span() > max_gap) return true;
  }
  return false;
}

double count_uplink_bytes(const UplinkLog& log, const SampleInterval& interval) {
  const auto is_earlier = [&](const UplinkTrain& train) { return train.send_time <= interval.get_start_time(); };
  uint64_t byte_count = 0;
  for (uint64_t index = log.find_partition_index(is_earlier);
       index < log.get_end_index() && log[index].send_time <= interval.get_end_time(); ++index) {
    byte_count += log[index].byte_count;
  }
  return static_cast<double>(byte_count);
}

struct Diagnosis {
  bool is_uplink = false;
  BitRate delivery_rate;
  Duration attribution_time{};  // How long it takes until another path can tell whether the uplink is the cause.
};

Diagnosis diagnose_queue(const Uplink& uplink, const Path& queued_path, const SampleInterval& interval) {
  Diagnosis link{.delivery_rate =
                     BitRate::from_transfer(interval.get_passed_byte_count(), interval.get_arrival_span())};
  if (queued_path.kind == PathKind::kLocal || !queued_path.link.arbiter.is_measured()) return link;
  const Duration shared_delay = std::max(interval.get_min_queue_delay() / 2, kCongestedDelay * 3 / 4);
  double sent_byte_count = interval.get_sent_byte_count();
  double passed_byte_count = interval.get_passed_byte_count();
  bool has_second_path = false;
  std::optional<Duration> least_round_trip_time;
  for (const Path* path : uplink.paths) {
    if (path == &queued_path) continue;
    if (path->log.get_bulk_send_time() >= interval.get_start_time()) {
      least_round_trip_time =
          std::min(least_round_trip_time.value_or(Duration::max()), path->delays.get_round_trip_time());
    }
    const auto other = find_interval(*path, interval.get_start_time(), interval.get_end_time() + 1us);
    if (!other) continue;
    if (other->get_min_queue_delay() < shared_delay) {
      // A session that opened while the queue stood cannot see it.
      if (path->start_time > std::max(queued_path.start_time + kShortWindow, interval.get_start_time() - kLogRetention))
        continue;
      return link;
    }
    // An idle path may lead to the same site's standby, and share the link. A probe may overflow its own link.
    has_second_path |= path->link.arbiter.is_measured() && path->log.get_frame_send_time() >= interval.get_start_time();
    sent_byte_count += other->get_sent_byte_count();
    passed_byte_count += other->get_passed_byte_count();
  }
  if (has_second_path) {
    const double byte_count = count_uplink_bytes(uplink.log, interval) * passed_byte_count / sent_byte_count;
    return {.is_uplink = true, .delivery_rate = BitRate::from_transfer(byte_count, interval.get_arrival_span())};
  }
  if (least_round_trip_time) {
    link.attribution_time =
        std::clamp(*least_round_trip_time - queued_path.delays.get_round_trip_time() + kReportInterval, kReportInterval,
                   kShortWindow);
  }
  return link;
}

// Whether most of the paths to other sites than that of queued_path have a standing queue too.
bool is_queue_in_uplink(const Uplink& uplink, const Path& queued_path) {
  int balance = 0;
  for (const Path* path : uplink.paths) {
    if (path->log.get_samples().empty() || path->clock.get_peer_site() == queued_path.clock.get_peer_site()) continue;
    balance += get_queue_delay(*path, path->log.get_samples().back()) >= kQueueTolerance ? 1 : -1;
  }
  return queued_path.kind == PathKind::kRemote && balance > 0;
}

// Otherwise the route may have become longer and lossy at once.
bool is_bottleneck_known(const Uplink& uplink, const Path& path, const SampleInterval& interval) {
  return !contains_outage(path, interval) && (interval.has_even_arrivals() || interval.is_downlink_contended() ||
                                              diagnose_queue(uplink, path, interval).is_uplink);
}

// Beside such loss, small packets and retransmissions make arrivals uneven. No repair covers it either, so a lower rate
// costs nothing if the route has only become longer and lossy.
bool has_majority_loss(const SampleInterval& interval) {
  return interval.get_send_span() >= kShortWindow && 2 * interval.get_lost_count() > interval.get_packet_count();
}

std::optional<SampleInterval> find_overflow(const Uplink& uplink, const Path& path, TimePoint evidence_time) {
  const auto shortest = find_queued_interval(path, evidence_time, [&](const SampleInterval& interval) {
    return path.loss.is_excess_loss(interval.get_packet_count(), interval.get_lost_count());
  });
  if (!shortest || is_bottleneck_known(uplink, path, *shortest)) return shortest;
  const auto lasting = find_queued_interval(path, evidence_time, has_majority_loss);
  return lasting && !contains_outage(path, *lasting) ? lasting : std::nullopt;
}

// Whether the packets arrived much more slowly than they were sent.
bool has_large_deficit(const SampleInterval& interval) {
  return interval.get_arrival_span() > interval.get_send_span() * kRateStepRatio;
}

// Whether the path has sent enough to build a queue by itself. A lighter one only observes that of other traffic.
bool is_loaded(const Path& path, const SampleInterval& interval) {
  if (!path.log.has_sent_frames(interval.get_start_time(), interval.get_end_time())) return false;
  return path.kind == PathKind::kLocal ||
         interval.get_sent_byte_count() > path.link.arbiter.get_rate().get_byte_count(interval.get_send_span() / 5);
}

// Lowers the capacity, and pauses until the queue has drained. Returns the length of the pause.
Duration respond_to_overload(TimePoint now, Path& path, Uplink& uplink, const SampleInterval& interval,
                             const Diagnosis& diagnosis) {
  // The delivery rate of a short interval is imprecise. An error toward too little lets the queue drain.
  const BitRate capacity = diagnosis.delivery_rate * (1 - (kRateTolerance / 2));
  const Duration backlog = std::min(interval.get_max_queue_delay() + (kCongestedDelay / 2), VirtualQueue::kMaxBacklog);
  auto& [arbiter, queue, drops] = diagnosis.is_uplink ? uplink : path.link;
  queue.raise_backlog(now, backlog);
  if (diagnosis.is_uplink) {
    arbiter.record_delivery_rate(now, capacity, now + backlog);
    for (Path* other : uplink.paths) {
      other->link.arbiter.record_misattribution(interval.get_start_time() - kShortWindow);
    }
  } else if (interval.is_downlink_contended()) {
    // The peer lowers its demand to its downlink's capacity. Until then, the pause empties the queue.
    arbiter.discard_evidence(now + backlog);
  } else {
    if (diagnosis.attribution_time > 0us) arbiter.defer_admission_change(now, now + diagnosis.attribution_time);
    // In a queue that it shares, a path's delivery rate is only its present share. That is still better evidence than
    // a prior, which would afterwards count as measured.
    const bool is_own_queue = path.kind == PathKind::kLocal || interval.has_even_arrivals() ||
                              has_majority_loss(interval) ||
                              ((has_large_deficit(interval) || !arbiter.is_measured()) && is_loaded(path, interval));
    const BitRate min_capacity = is_own_queue ? BitRate{} : arbiter.get_rate() / kRateStepRatio;
    arbiter.record_delivery_rate(now, std::max(capacity, min_capacity), now + backlog);
  }
  return backlog;
}

// Returns whether it lowered the link's capacity. If the bottleneck is the uplink, pacing at that rate makes the queue
// stand, which the other paths then see.
bool respond_to_burst_overflow(TimePoint now, Path& path, const Uplink& uplink) {
  if (path.pacer.is_downlink_policed()) return false;
  const std::optional<BurstOverflow> overflow = find_burst_overflow(path, get_evidence_time(uplink, path));
  const BitRate uplink_rate = path.pacer.uses_uplink() ? uplink.arbiter.get_rate() : kMaxCapacity;
  const BitRate estimated_rate = std::min(path.link.arbiter.get_rate(), uplink_rate);
  if (!overflow || overflow->delivery_rate > estimated_rate * 0.75) return false;
  path.link.arbiter.record_delivery_rate(now, overflow->delivery_rate, now);
  // The DropDetector would fit the same overflows as a policer's, whose recovery delays cannot show.
  path.link.drops.discard_trains(now);
  // The overflows may have passed for random loss, whose parity would prolong them.
  path.loss.seed_loss_ratio(std::min(overflow->head_loss_ratio, path.loss.get_loss_ratio()));
  return true;
}

// A longer route raises the delay in one step, and a queue in each third of the interval. Each third outlasts a
// stalled router and a Wi-Fi batch.
bool is_queue_growing(const Path& path, const SampleInterval& interval) {
  if (interval.get_arrival_span() - interval.get_send_span() < 2 * kCongestedDelay ||
      interval.get_send_span() < kShortWindow) {
    return false;
  }
  const Duration length = interval.get_send_span() / 3;
  Duration previous_delay = interval.get_min_queue_delay();
  for (const int index : {1, 2}) {
    const Duration delay =
        find_interval(path, interval.get_start_time() + (index * length), kNever).value().get_min_queue_delay();
    if (delay - previous_delay < kCongestedDelay / 2) return false;
    previous_delay = delay;
  }
  return true;
}

// Routes rarely change inside a site, so a long delay is usually the queue that a pause of the radio has left.
void drain_last_hop(TimePoint now, Bottleneck& link, Duration excess_delay) {
  if (excess_delay < 3 * kCongestedDelay || !link.arbiter.is_measured() || link.arbiter.has_responsive_traffic() ||
      now - link.arbiter.get_evidence_time() < 2 * kRefillTestTime) {
    return;
  }
  link.arbiter.record_pause(now, excess_delay);
  link.queue.raise_backlog(now, excess_delay + kPacedBacklog);
  link.arbiter.discard_evidence(now + link.queue.get_backlog(now));
}

// Responsive traffic overflows the queue for one of its round trips at a time.
bool is_loss_persistent(const Path& path) {
  const TimePoint newest_time = path.log.get_samples().back().send_time;
  const TimePoint start_time =
      newest_time - kRefillTestTime - (3 * get_queue_delay(path, path.log.get_samples().back()));
  for (TimePoint end_time = newest_time; end_time > start_time; end_time -= kReportInterval) {
    const auto interval = find_interval(path, end_time - kReportInterval, end_time);
    if (!interval) return false;
    const double packet_count = interval->get_packet_count();
    if (!path.loss.is_excess_loss(packet_count, interval->get_lost_count() - (kRepairableLossRatio * packet_count)))
      return false;
  }
  return true;
}

}  // namespace

void OverloadDetector::start_drain_test(TimePoint now, Path& path, Uplink& uplink, const SampleInterval& interval) {
  const bool is_uplink = diagnose_queue(uplink, path, interval).is_uplink;
  if (is_uplink && !uplink.drainer.start_drain_test(now)) return;
  (is_uplink ? uplink : path.link).queue.raise_backlog(now, kTestPause);
  drain_test_ = {.queue_start_time = interval.get_start_time(), .pause_time = now, .is_uplink = is_uplink};
}

void OverloadDetector::finish_drain_test(TimePoint now, Path& path, Uplink& uplink) {
  const auto& samples = path.log.get_samples();
  const DrainTest test = *drain_test_;
  if (samples.back().send_time < test.pause_time + kReportInterval) return;
  drain_test_.reset();
  const uint64_t first_index = path.log.find_sample_index(test.queue_start_time);
  const uint64_t pause_index = path.log.find_sample_index(test.pause_time);
  if (test.queue_start_time < get_evidence_time(uplink, path) || pause_index < first_index + 2) return;
  const SampleInterval before(path, first_index, pause_index - 1);
  if (before.get_min_queue_delay() < kCongestedDelay || before.get_arrival_span() < kMinOverflowTime) return;
  // Only the last period counts, since the queue may have been growing.
  const uint64_t recent_index =
      std::min(path.log.find_sample_index(test.pause_time - kReportInterval), pause_index - 1);
  // The pause also drains the paced backlog, which proves nothing.
  const Duration response = SampleInterval(path, recent_index, pause_index - 1).get_min_unpaced_transit_time() -
                            SampleInterval(path, pause_index, samples.get_end_index() - 1).get_min_transit_time();
  const BaseTransitTime& transit_times = path.delays.get_transit_times();
  CapacityArbiter& arbiter = (is_queue_in_uplink(uplink, path) ? uplink : path.link).arbiter;
  const bool is_overloaded = has_large_deficit(before) || now - arbiter.get_decrease_time() < kLongWindow;
  if (response >= kQueueTolerance || (transit_times.has_varying_queue() && is_overloaded)) {
    start_refill_test(now, path, uplink, before);
  } else if (transit_times.has_varying_queue()) {
    arbiter.record_responsive_traffic(now);
  } else if (transit_times.is_floor_steady() && (!test.is_uplink || ++failed_drain_test_count_ % 2 == 0)) {
    path.delays.reset_base_transit_time(
        SampleInterval(path, first_index, samples.get_end_index() - 1).get_min_transit_time());
    // The samples so far count their random losses as overflows.
    path.link.arbiter.discard_evidence(samples.back().send_time);
  }
}

void OverloadDetector::start_refill_test(TimePoint now, Path& path, Uplink& uplink, const SampleInterval& interval) {
  drain_test_.reset();
  Diagnosis diagnosis = diagnose_queue(uplink, path, interval);
  // While nearly everything passes, admission can wait for the result.
  if (!has_large_deficit(interval)) {
    diagnosis.attribution_time = 0us;
    (diagnosis.is_uplink ? uplink : path.link).arbiter.defer_admission_change(now, now + kLongWindow);
  }
  const Duration pause = respond_to_overload(now, path, uplink, interval, diagnosis);
  // A growing queue has grown further while its report was in flight.
  const double growth_ratio = to_seconds(interval.get_arrival_span()) / to_seconds(interval.get_send_span());
  const Duration unreported_growth =
      from_seconds(std::max(0.0, growth_ratio - 1) * to_seconds(now - interval.get_end_time()));
  const Duration remaining_delay = interval.get_max_queue_delay() + unreported_growth - (pause * 2 / 3);
  refill_test_ = {.drain_time = now + pause,
                  .min_queue_delay = std::max(remaining_delay, kCongestedDelay / 2),
                  .is_uplink = diagnosis.is_uplink};
}

// A rate that is still too high refills the queue steadily, and responsive traffic within one of its round trips.
void OverloadDetector::finish_refill_test(TimePoint now, Path& path, Uplink& uplink) {
  const RefillTest test = *refill_test_;
  const TimePoint end_time = test.drain_time + kRefillTestTime;
  if (path.log.get_samples().back().send_time < end_time) return;
  refill_test_.reset();
  const auto early = find_interval(path, test.drain_time + kReportInterval, test.drain_time + (2 * kReportInterval));
  const auto late = find_interval(path, end_time - kReportInterval, end_time);
  CapacityArbiter& arbiter = (test.is_uplink ? uplink : path.link).arbiter;
  // A delay that even this pause has left constant is a longer route.
  const bool is_route = path.delays.get_transit_times().has_stepped_before(test.drain_time);
  if (!is_route && early && late && late->get_min_queue_delay() >= test.min_queue_delay &&
      late->get_min_queue_delay() - early->get_min_queue_delay() <
          std::min(early->get_min_queue_delay(), kCongestedDelay)) {
    arbiter.record_responsive_traffic(now);
  }
  arbiter.defer_admission_change(now, now);
}

void OverloadDetector::examine_path(TimePoint now, Path& path, Uplink& uplink, Duration excess_delay) {
  const bool is_local = path.kind == PathKind::kLocal;
  if (is_local && !refill_test_) drain_last_hop(now, path.link, excess_delay);
  if (CapacityArbiter* arbiter = find_shared_arbiter(uplink, path)) {
    if (!is_loss_persistent(path)) return;
    arbiter->record_persistent_loss(now);
  }
  const TimePoint evidence_time = get_evidence_time(uplink, path);
  if (const std::optional overflow = find_overflow(uplink, path, evidence_time)) {
    drain_test_.reset();
    if (const auto test = std::exchange(refill_test_, std::nullopt)) {
      (test->is_uplink ? uplink : path.link).arbiter.defer_admission_change(now, now);
    }
    respond_to_overload(now, path, uplink, *overflow, diagnose_queue(uplink, path, *overflow));
  } else if (refill_test_) {
    finish_refill_test(now, path, uplink);
  } else if (respond_to_burst_overflow(now, path, uplink)) {
    drain_test_.reset();
  } else if (const auto growth = find_queued_interval(path, evidence_time, [&](const SampleInterval& interval) {
               return is_loaded(path, interval) && is_queue_growing(path, interval);
             })) {
    start_refill_test(now, path, uplink, *growth);
  } else if (drain_test_) {
    finish_drain_test(now, path, uplink);
  } else if (const auto standing = find_queued_interval(path, evidence_time, [&](const SampleInterval& interval) {
               return interval.get_send_span() >= kShortWindow &&
                      path.log.has_sent_frames(interval.get_start_time(), interval.get_end_time());
             })) {
    // Frames that leave at the prior of a kLocal path make up for a short pause at once.
    if (is_local && !path.link.arbiter.is_measured()) return start_refill_test(now, path, uplink, *standing);
    start_drain_test(now, path, uplink, *standing);
  }
}

}  // namespace viewcast
