#include "core/capacity/downlink_overflow_detector.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "core/capacity/estimator_parameters.h"
#include "core/capacity/feedback.h"
#include "core/capacity/virtual_queue.h"

namespace viewcast {
namespace {

constexpr Duration kWindowLength = kShortWindow;
constexpr size_t kMaxWindowPacketCount = 1 << 16;
// More than kSettlingTime.
constexpr int kMinOverflowCount = 4;
// The sender whose burst enters the queue first may lose nothing.
constexpr double kMinLossyTrafficShare = 0.6;
constexpr double kMaxSiteLossShare = 0.9;
constexpr int64_t kMinPacketsPerBin = 8;
constexpr int64_t kMaxBinCount = 30;
constexpr double kMaxVarianceRatio = 0.5;
// A lower rate during a trial is a further decrease of the downlink, which says nothing about the rate on trial.
constexpr double kMinTrialRateRatio = 0.6;
constexpr double kMaxRemainingLossShare = 0.4;

// The variance of `values`, divided by the square of their mean.
double get_relative_variance(const std::vector<double>& values) {
  const double sum = std::reduce(values.begin(), values.end());
  const double square_sum = std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
  return sum > 0 ? (square_sum * static_cast<double>(values.size()) / (sum * sum)) - 1 : 0;
}

}  // namespace

std::optional<DownlinkOverflowDetector::Overflow> DownlinkOverflowDetector::record_packet(Flow& flow,
                                                                                          const Packet& packet,
                                                                                          BitRate capacity) {
  const uint64_t age = ++arrival_count_ - flow.arrival_index_;
  const bool has_predecessor = std::exchange(flow.arrival_index_, arrival_count_) > 0 && age <= window_.size();
  if (packet.lost_count > 0 && has_predecessor) window_[window_.size() - age].precedes_loss = true;
  std::optional<Overflow> overflow;
  if (!window_.empty() && (packet.arrival_time - window_.front().packet.arrival_time >= kWindowLength ||
                           window_.size() == kMaxWindowPacketCount)) {
    overflow = examine_window(packet.arrival_time, capacity);
    window_.clear();
  }
  if (packet.lost_count > 0 || !window_.empty()) window_.push_back({.packet = packet});
  return overflow ? overflow : advance_trial(packet);
}

// The senders have slowed down in the first half of a trial, so the loss of its second half decides.
std::optional<DownlinkOverflowDetector::Overflow> DownlinkOverflowDetector::advance_trial(const Packet& packet) {
  if (!trial_ || packet.arrival_time < trial_->end_time - kSettlingTime) return std::nullopt;
  if (packet.arrival_time < trial_->end_time) {
    trial_->sent_count += static_cast<double>(packet.lost_count + 1);
    trial_->lost_count += static_cast<double>(packet.lost_count);
    return std::nullopt;
  }
  const Trial trial = *trial_;
  trial_.reset();
  if (trial.lost_count <= trial.sent_count * trial.loss_ratio * kMaxRemainingLossShare) {
    passed_trial_ = trial;
    return std::nullopt;
  }
  passed_trial_.reset();
  failed_trial_ = trial;
  return Overflow{.rate = trial.previous_capacity, .is_withdrawn = true};
}

std::optional<DownlinkOverflowDetector::Overflow> DownlinkOverflowDetector::examine_window(TimePoint now,
                                                                                           BitRate capacity) {
  const Loss loss = measure_loss();
  const std::optional<BitRate> rate = loss.ratio > 0 ? measure_rate() : std::nullopt;
  if (!rate) return std::nullopt;
  if (loss.is_shared) record_window(now, *rate);
  if (trial_ && now < trial_->end_time - kSettlingTime) trial_->loss_ratio = std::max(trial_->loss_ratio, loss.ratio);
  if (trial_ && *rate > trial_->rate * kMinTrialRateRatio) return std::nullopt;
  if (failed_trial_ && now < failed_trial_->end_time + kEvidenceLifetime && loss.ratio < 2 * failed_trial_->loss_ratio)
    return std::nullopt;
  // A token bucket lets the estimate rise again, until loss at the rate that a trial has confirmed disproves it.
  const bool is_known = passed_trial_ && now < passed_trial_->end_time + kEvidenceLifetime &&
                        is_within_tolerance(*rate, passed_trial_->rate);
  if (!is_known && !loss.is_shared) return std::nullopt;
  const std::optional<BitRate> overflow_rate = is_known ? passed_trial_->rate : find_overflow_rate(capacity);
  if (!overflow_rate) return std::nullopt;
  trial_ = {
      .end_time = now + kLongWindow, .loss_ratio = loss.ratio, .rate = *overflow_rate, .previous_capacity = capacity};
  overflow_count_ = 0;
  return Overflow{.rate = *overflow_rate};
}

std::optional<BitRate> DownlinkOverflowDetector::find_overflow_rate(BitRate capacity) const {
  if (received_variance_ >= sent_variance_ * kMaxVarianceRatio && !histogram_.find_threshold()) return std::nullopt;
  if (rate_ < capacity && overflow_count_ >= kMinOverflowCount) return rate_;
  return is_within_step(rate_, capacity) ? std::optional(std::max(rate_, capacity)) : std::nullopt;
}

void DownlinkOverflowDetector::record_window(TimePoint now, BitRate rate) {
  if (now - std::exchange(overflow_time_, now) > kLongWindow || !is_within_step(rate, rate_)) overflow_count_ = 0;
  if (overflow_count_ == 0) {
    histogram_ = {};
    sent_variance_ = received_variance_ = 0;
  }
  measure_variation();
  // An idle time that is too short to end a busy period lowers a measurement, and nothing raises one.
  rate_ = overflow_count_++ == 0 ? rate : std::max(rate_, rate);
  // Packets leave a FIFO at its rate, so only a slower virtual queue shows a backlog while the real one is busy.
  const BitRate replay_rate = rate / kRateStepRatio;
  VirtualQueue queue;
  for (const auto& [packet, precedes_loss] : window_) {
    queue.add_bytes(packet.arrival_time, {.rate = replay_rate}, packet.wire_size);
    const double backlog_bytes = replay_rate.get_byte_count(queue.get_backlog(packet.arrival_time));
    histogram_.add_packet(backlog_bytes);
    if (precedes_loss) histogram_.add_loss(backlog_bytes);
  }
}

// Adds the window's variation of the bytes that were sent and of those that arrived, over bins of a few packets.
void DownlinkOverflowDetector::measure_variation() {
  const TimePoint start_time = window_.front().packet.arrival_time;
  const Duration duration = window_.back().packet.arrival_time - start_time + 1us;
  const int64_t bin_count = std::clamp<int64_t>(std::ssize(window_) / kMinPacketsPerBin, 1, kMaxBinCount);
  std::vector<double> sent_bytes(bin_count);
  std::vector<double> received_bytes(bin_count);
  for (const Arrival& arrival : window_) {
    const Packet& packet = arrival.packet;
    const auto index = static_cast<size_t>((packet.arrival_time - start_time) * bin_count / duration);
    sent_bytes.at(index) += static_cast<double>(packet.wire_size) * static_cast<double>(packet.lost_count + 1);
    received_bytes.at(index) += static_cast<double>(packet.wire_size);
  }
  sent_variance_ += get_relative_variance(sent_bytes);
  received_variance_ += get_relative_variance(received_bytes);
}

DownlinkOverflowDetector::Loss DownlinkOverflowDetector::measure_loss() const {
  struct Counts {
    double byte_count = 0;
    double lost_count = 0;
  };
  Counts total;
  double frame_byte_count = 0;
  std::map<SiteId, Counts> site_counts;
  for (const Arrival& arrival : window_) {
    if (arrival.packet.kind == PacketKind::kFrame) frame_byte_count += static_cast<double>(arrival.packet.wire_size);
    for (Counts* counts : {&total, &site_counts[arrival.packet.site]}) {
      counts->byte_count += static_cast<double>(arrival.packet.wire_size);
      counts->lost_count += static_cast<double>(arrival.packet.lost_count);
    }
  }
  const double loss_ratio = total.lost_count / (total.lost_count + static_cast<double>(window_.size()));
  if (total.lost_count < kMinPacketCount || loss_ratio < kRepairableLossRatio) return {};
  // The probes of several senders overflow any downlink, which costs no frame.
  if (frame_byte_count < total.byte_count / 2) return {};
  double lossy_byte_count = 0;
  for (const Counts& counts : std::views::values(site_counts)) {
    if (counts.lost_count > kMaxSiteLossShare * total.lost_count) return {.ratio = loss_ratio};
    if (counts.lost_count > 0) lossy_byte_count += counts.byte_count;
  }
  return {.ratio = loss_ratio, .is_shared = lossy_byte_count >= kMinLossyTrafficShare * total.byte_count};
}

std::optional<BitRate> DownlinkOverflowDetector::measure_rate() const {
  const Duration mean_gap =
      (window_.back().packet.arrival_time - window_.front().packet.arrival_time) / std::ssize(window_);
  const Duration max_gap = kBurstGap + (2 * mean_gap);
  double byte_count = 0;
  Duration duration{};
  double pending_byte_count = 0;
  TimePoint loss_time = kNever;
  TimePoint previous_time = kDistantPast;
  for (const auto& [packet, precedes_loss] : window_) {
    if (packet.arrival_time - std::exchange(previous_time, packet.arrival_time) > max_gap) loss_time = kNever;
    pending_byte_count += static_cast<double>(packet.wire_size);
    if (!precedes_loss) continue;
    if (loss_time != kNever) {
      byte_count += pending_byte_count;
      duration += packet.arrival_time - loss_time;
    }
    loss_time = packet.arrival_time;
    pending_byte_count = 0;
  }
  if (byte_count < kMinByteCount || duration <= 0us) return std::nullopt;
  return BitRate::from_transfer(byte_count, duration);
}

}  // namespace viewcast
