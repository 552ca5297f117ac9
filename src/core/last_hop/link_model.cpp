#include "core/last_hop/link_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace viewcast {
namespace {

// The transfer of a smaller message, such as a heartbeat or a packet of audio, is lost in the jitter.
constexpr size_t kMinSampleSize = 600;
// A message that arrives this long after its transfer could have ended has not waited behind its predecessor.
constexpr Duration kMinIdleGap = 5ms;
// Browsers round their clocks to as much as this.
constexpr Duration kMinServiceTime = 100us;
// A sample that takes this much longer than twice the model's time is a stall, unless the next one does too.
constexpr Duration kMinStallTime = 30ms;
constexpr Duration kMaxStallTime = 250ms;
constexpr Duration kStallHalfLife = 2s;
// The rate forgets a sample after this much later service time, or this much elapsed time.
constexpr Duration kServiceTimeConstant = 200ms;
constexpr Duration kElapsedTimeConstant = 1s;
constexpr Duration kMinWaitTime = 20ms;
constexpr double kBackloggedDecay = 0.6;
constexpr double kStaleSampleWeight = 0.01;
constexpr BitRate kMinRate = BitRate::from_bps(50e3);
// Keeps the sums of a viewer's times finite.
constexpr Duration kMaxDelayChange = 60s;

}  // namespace

size_t LinkModel::record_message(TimePoint now, size_t size, uint32_t token) {
  size += kMessageOverhead;
  sent_size_ += size;
  if (unmarked_.total_size == 0) unmarked_.first_send_time = now;
  unmarked_.token = token;
  unmarked_.size = size;
  unmarked_.total_size += size;
  unmarked_.send_time = now;
  if (token != 0) {
    marks_.push_back(std::exchange(unmarked_, {}));
    last_mark_time_ = now;
  }
  return size;
}

std::optional<LinkModel::Delivery> LinkModel::record_acknowledgment(TimePoint now, uint32_t token,
                                                                    TimePoint arrival_time) {
  if (marks_.empty() || marks_.front().token != token) return std::nullopt;
  const Mark mark = marks_.front();
  marks_.erase(marks_.begin());
  delivered_size_ += mark.total_size;
  const Duration delay = arrival_time - mark.send_time;
  const Duration gap = last_arrival_time_ ? arrival_time - *last_arrival_time_ : Duration::max();
  last_arrival_time_ = arrival_time;
  const bool was_path_idle =
      mark.total_size < kMinSampleSize && gap >= kMinIdleGap + (2 * get_transfer_time(mark.size));
  update_base_delay({delay, now - mark.send_time}, was_path_idle || gap == Duration::max());
  update_drain(now);
  const Duration queue_time = std::min(delay - base_delay_, kMaxDelayChange);
  last_finish_time_ = std::min(mark.send_time + queue_time, now - round_trip_time_);
  queue_time_ = queue_time;
  if (was_path_idle) record_stall(now, queue_time);

  // Both are lower bounds on the rate: the first includes the wait behind unmarked messages, the second idle time.
  const auto make_sample = [&](size_t size, Duration service_time) {
    return Sample{static_cast<double>(size), std::max(std::min(service_time, gap), kMinServiceTime)};
  };
  const Sample last = make_sample(mark.size, queue_time);
  const Sample all = make_sample(mark.total_size, queue_time + (mark.send_time - mark.first_send_time));
  const bool is_last_faster = last.size * to_seconds(all.service_time) > all.size * to_seconds(last.service_time);
  if (mark.size >= kMinSampleSize && gap != Duration::max()) record_sample(now, is_last_faster ? last : all);
  update_pacing_rate();
  return Delivery{mark.send_time, arrival_time, delivered_size_, round_trip_time_};
}

void LinkModel::set_pacing_limit(std::optional<BitRate> limit) {
  if (std::exchange(pacing_limit_, limit) != limit) update_pacing_rate();
}

void LinkModel::update_pacing_rate() {
  pacing_rate_ = std::min(rate_, pacing_limit_.value_or(rate_));
  if (slow_sample_)
    pacing_rate_ = std::min(pacing_rate_, BitRate::from_transfer(slow_sample_->size, slow_sample_->service_time));
  pacing_rate_ = std::max(pacing_rate_, kMinRate);
}

void LinkModel::update_base_delay(const BaseSample& sample, bool was_path_idle) {
  if (was_path_idle) {
    std::shift_right(base_samples_.begin(), base_samples_.end(), 1);
    base_samples_.front() = sample;
  }
  BaseSample& newest = base_samples_.front();
  newest = {std::min(newest.delay, sample.delay), std::min(newest.round_trip_time, sample.round_trip_time)};
  const Duration previous_delay =
      std::exchange(base_delay_, std::ranges::min(base_samples_, {}, &BaseSample::delay).delay);
  if (base_delay_ > previous_delay + kMinWaitTime) {
    // The recent service times include the longer route, so the next sample outweighs them.
    served_size_ *= kStaleSampleWeight;
    service_time_ *= kStaleSampleWeight;
    slow_sample_.reset();
  }
  round_trip_time_ = std::ranges::min(base_samples_, {}, &BaseSample::round_trip_time).round_trip_time;
}

void LinkModel::update_drain(TimePoint now) {
  const Duration drained_time = std::min(drained_round_trip_time_.value_or(round_trip_time_), round_trip_time_);
  const bool has_grown = round_trip_time_ > (drained_time * 3 / 2) + kMinWaitTime && !is_draining();
  drained_round_trip_time_ = has_grown ? round_trip_time_ : drained_time;
  if (has_grown) drain_start_time_ = now;
}

void LinkModel::record_sample(TimePoint now, const Sample& sample) {
  const Duration expected_time = rate_.get_transfer_time(sample.size);
  const bool is_slow = has_rate() && sample.service_time > (2 * expected_time) + kMinStallTime + get_stall_time(now);
  const std::optional<Sample> previous = std::exchange(slow_sample_, std::nullopt);
  if (is_slow && !previous) {
    slow_sample_ = sample;
    return;
  }
  // After a stall, the messages that waited arrive together.
  if (previous && (is_slow || sample.service_time > 3 * expected_time + (kMinStallTime / 3))) {
    served_size_ = 0;
    service_time_ = 0;
    add_to_rate(now, *previous);
  } else if (previous) {
    record_stall(now, previous->service_time);
  }
  add_to_rate(now, sample);
}

void LinkModel::add_to_rate(TimePoint now, const Sample& sample) {
  const double age = (to_seconds(sample.service_time) / to_seconds(kServiceTimeConstant)) +
                     (to_seconds(now - std::exchange(sample_time_, now)) / to_seconds(kElapsedTimeConstant));
  // A message that has waited behind another measures the rate exactly.
  const bool has_waited = queue_time_ > sample.service_time + kMinWaitTime && sample.service_time > kMinIdleGap;
  const double decay = (has_waited ? kBackloggedDecay : 1) / (1 + std::max(age, 0.0));
  served_size_ = (served_size_ * decay) + sample.size;
  service_time_ = (service_time_ * decay) + to_seconds(sample.service_time);
  rate_ = std::max(BitRate::from_bps(8 * served_size_ / service_time_), kMinRate);
}

void LinkModel::record_stall(TimePoint now, Duration duration) {
  if (duration <= get_stall_time(now)) return;
  stall_time_ = std::min(duration, kMaxStallTime);
  stall_record_time_ = now;
}

Duration LinkModel::get_stall_time(TimePoint now) const {
  constexpr int64_t kMaxShift = 20;
  return stall_time_ / (int64_t{1} << std::clamp<int64_t>((now - stall_record_time_) / kStallHalfLife, 0, kMaxShift));
}

Duration LinkModel::get_backlog(TimePoint now) const {
  TimePoint finish_time = last_finish_time_;
  const auto add_messages = [&](const Mark& mark) {
    if (mark.total_size == 0) return;
    finish_time = std::max(std::max(finish_time, mark.first_send_time) + get_transfer_time(mark.total_size),
                           mark.send_time + get_transfer_time(mark.size));
  };
  for (const Mark& mark : marks_) {
    add_messages(mark);
    // A message that had left the queue a round trip ago would have been acknowledged.
    if (&mark == &marks_.front()) finish_time = std::max(finish_time, now - round_trip_time_ - get_stall_time(now));
  }
  add_messages(unmarked_);
  return std::max(finish_time - now, Duration());
}

Duration LinkModel::get_overdue_time(TimePoint now) const {
  if (marks_.empty()) return Duration::min() / 2;
  const Mark& mark = marks_.front();
  const TimePoint finish_time = std::max(last_finish_time_, mark.send_time) + get_transfer_time(mark.size);
  return now - finish_time - round_trip_time_ - get_stall_time(now);
}

}  // namespace viewcast
