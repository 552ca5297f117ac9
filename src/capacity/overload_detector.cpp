#include "capacity/overload_detector.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kMinOverloadTime = 70ms;
constexpr Duration kMaxOverloadTime = 600ms;
constexpr double kMinOverloadPackets = 12;
constexpr Duration kDrainMargin = 8ms;
// The delivery rate of a short interval is imprecise. An error toward too little lets the queue drain.
constexpr double kDeliveryRateRatio = 0.98;

// The packets of one path after the sample `first`, up to and including the sample `last`.
class Interval {
 public:
  Interval(const Path& path, uint64_t first_index, uint64_t last_index)
      : first_(path.log.get_samples()[first_index]),
        last_(path.log.get_samples()[last_index]),
        random_loss_ratio_(path.loss.get_loss_ratio()),
        sample_count_(last_index - first_index + 1) {
    for (uint64_t index = first_index; index <= last_index; ++index) {
      const DelaySample& sample = path.log.get_samples()[index];
      const Duration queue_delay = sample.transit_time - path.long_transit_minimum.get_minimum();
      min_queue_delay_ = std::min(min_queue_delay_, queue_delay);
      max_queue_delay_ = std::max(max_queue_delay_, queue_delay);
      if (sample.is_downlink_contended) ++contended_count_;
    }
  }

  [[nodiscard]] TimePoint get_start_time() const { return first_.send_time; }
  [[nodiscard]] TimePoint get_end_time() const { return last_.send_time; }
  [[nodiscard]] Duration get_send_span() const { return last_.send_time - first_.send_time; }
  [[nodiscard]] Duration get_arrival_span() const { return get_send_span() + last_.transit_time - first_.transit_time; }
  [[nodiscard]] double get_packet_count() const {
    return static_cast<double>(last_.packet_number - first_.packet_number);
  }
  [[nodiscard]] double get_lost_count() const {
    return std::clamp(static_cast<double>(last_.lost_count - first_.lost_count), 0.0, get_packet_count());
  }
  [[nodiscard]] double get_sent_byte_count() const {
    return static_cast<double>(last_.sent_byte_count - first_.sent_byte_count);
  }
  // The bytes that the bottleneck passed, including those that random loss took.
  [[nodiscard]] double get_passed_byte_count() const {
    const double received_share = 1 - (get_lost_count() / std::max(1.0, get_packet_count()));
    return get_sent_byte_count() * std::min(1.0, received_share / (1 - random_loss_ratio_));
  }
  [[nodiscard]] Duration get_min_queue_delay() const { return min_queue_delay_; }
  [[nodiscard]] Duration get_max_queue_delay() const { return max_queue_delay_; }
  [[nodiscard]] bool is_downlink_contended() const { return contended_count_ * 4 > sample_count_ * 3; }

 private:
  DelaySample first_;
  DelaySample last_;
  double random_loss_ratio_;
  uint64_t sample_count_;
  uint64_t contended_count_ = 0;
  Duration min_queue_delay_ = Duration::max();
  Duration max_queue_delay_{};
};

// The shortest interval that ends at the newest sample and shows an overflow.
std::optional<Interval> find_overload(const Path& path, TimePoint evidence_time) {
  const auto& samples = path.log.get_samples();
  const uint64_t last_index = samples.get_end_index() - 1;
  const DelaySample& last = samples[last_index];
  for (uint64_t index = last_index + 1; index-- > samples.get_begin_index();) {
    const DelaySample& first = samples[index];
    const Duration send_span = last.send_time - first.send_time;
    if (first.send_time < evidence_time || send_span > kMaxOverloadTime ||
        first.transit_time - path.long_transit_minimum.get_minimum() < kCongestedDelay) {
      break;
    }
    const auto packet_count = static_cast<double>(last.packet_number - first.packet_number);
    const Duration arrival_span = send_span + last.transit_time - first.transit_time;
    if (std::min(send_span, arrival_span) < kMinOverloadTime || packet_count < kMinOverloadPackets ||
        !path.loss.is_excess_loss(packet_count, static_cast<double>(last.lost_count - first.lost_count))) {
      continue;
    }
    return Interval(path, index, last_index);
  }
  return std::nullopt;
}

// Nothing arrived for a while: an outage or a paused peer, not a slow bottleneck.
bool contains_outage(const Path& path, const Interval& interval) {
  const auto& samples = path.log.get_samples();
  const double mean_gap_s =
      to_seconds(interval.get_arrival_span()) / std::max(1.0, interval.get_packet_count() - interval.get_lost_count());
  const Duration max_gap = std::max<Duration>(interval.get_arrival_span() * 2 / 3, from_seconds(3 * mean_gap_s));
  for (uint64_t index = path.log.find_sample_index(interval.get_start_time()) + 1; index < samples.get_end_index();
       ++index) {
    if (Interval(path, index - 1, index).get_arrival_span() > max_gap) return true;
  }
  return false;
}

// The uplink's delivery rate, if every other path that has reported on the interval queued too, and one has.
std::optional<BitRate> measure_uplink(const Uplink& uplink, const Path& overloaded_path, const Interval& interval) {
  double sent_byte_count = interval.get_sent_byte_count();
  double passed_byte_count = interval.get_passed_byte_count();
  bool has_second_path = false;
  for (const Path* path : uplink.paths) {
    const uint64_t begin_index = path->log.find_sample_index(interval.get_start_time());
    const uint64_t end_index = path->log.find_sample_index(interval.get_end_time() + 1us);
    if (path == &overloaded_path || begin_index == end_index) continue;
    const Interval other(*path, begin_index, end_index - 1);
    if (other.get_min_queue_delay() < std::max<Duration>(interval.get_min_queue_delay() / 2, kCongestedDelay * 3 / 4)) {
      return std::nullopt;
    }
    has_second_path = true;
    sent_byte_count += other.get_sent_byte_count();
    passed_byte_count += other.get_passed_byte_count();
  }
  if (!has_second_path) return std::nullopt;
  double total_byte_count = 0;
  const auto is_earlier = [&](const UplinkTrain& train) { return train.send_time <= interval.get_start_time(); };
  for (uint64_t index = uplink.log.find_partition_index(is_earlier);
       index < uplink.log.get_end_index() && uplink.log[index].send_time <= interval.get_end_time(); ++index) {
    total_byte_count += static_cast<double>(uplink.log[index].byte_count);
  }
  return BitRate::from_transfer(total_byte_count * passed_byte_count / sent_byte_count, interval.get_arrival_span());
}

}  // namespace

void detect_overload(TimePoint now, Path& path, Uplink& uplink) {
  const bool is_remote = path.kind == PathKind::kRemote;
  const TimePoint evidence_time = std::max(path.evidence_time, is_remote ? uplink.evidence_time : kDistantPast);
  const std::optional<Interval> interval = find_overload(path, evidence_time);
  if (!interval || contains_outage(path, *interval)) return;
  const Duration backlog = interval->get_max_queue_delay() + kDrainMargin;

  if (const std::optional<BitRate> rate = is_remote ? measure_uplink(uplink, path, *interval) : std::nullopt) {
    set_uplink_capacity(uplink, std::min(*rate * kDeliveryRateRatio, uplink.bottleneck.get_capacity()));
    uplink.bottleneck.get_queue().raise_backlog(now, backlog);
    uplink.evidence_time = now + backlog;
    undo_link_decreases(uplink, interval->get_start_time() - kMaxOverloadTime / 2);
    return;
  }
  path.link.get_queue().raise_backlog(now, backlog);
  path.evidence_time = now + backlog;
  // The peer lowers its demand to its downlink's capacity. Until then, the pause above empties the queue.
  if (interval->is_downlink_contended()) return;
  const BitRate rate = BitRate::from_transfer(interval->get_passed_byte_count(), interval->get_arrival_span());
  set_link_capacity(now, path, std::min(rate * kDeliveryRateRatio, path.link.get_capacity()));
}

}  // namespace viewcast
