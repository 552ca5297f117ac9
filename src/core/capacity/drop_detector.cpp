#include "core/capacity/drop_detector.h"

#include <algorithm>
#include <utility>

#include "core/capacity/loss_histogram.h"

namespace viewcast {
namespace {

struct Totals {
  double byte_count = 0;
  double lost_byte_count = 0;
};

Totals sum_trains(std::span<const UplinkTrain> trains, bool includes_overshoot) {
  Totals totals;
  for (const UplinkTrain& train : trains) {
    if (train.is_overshoot && !includes_overshoot) continue;
    totals.byte_count += static_cast<double>(train.byte_count);
    totals.lost_byte_count += train.lost_byte_count;
  }
  return totals;
}

double get_passed_bytes(const UplinkTrain& train) {
  return static_cast<double>(train.byte_count - train.lost_byte_count);
}

// The rate that passed between lossy trains that no idle time separates.
std::optional<BitRate> measure_rate(std::span<const UplinkTrain> trains, BitRate current_rate) {
  const Duration max_gap = kBurstGap + current_rate.get_transfer_time(2 * kTypicalPacketSize);
  double byte_count = 0;
  Duration duration{};
  double pending_byte_count = 0;
  TimePoint loss_time = kNever;
  TimePoint previous_time = kDistantPast;
  for (const UplinkTrain& train : trains) {
    if (train.send_time - std::exchange(previous_time, train.send_time) > max_gap) loss_time = kNever;
    pending_byte_count += get_passed_bytes(train);
    if (train.lost_byte_count == 0) continue;
    if (loss_time != kNever) {
      byte_count += pending_byte_count;
      duration += train.send_time - loss_time;
    }
    loss_time = train.send_time;
    pending_byte_count = 0;
  }
  if (byte_count < kMinByteCount || duration <= 0us) return std::nullopt;
  return std::clamp(BitRate::from_transfer(byte_count, duration), kMinCapacity, kMaxCapacity);
}

// Calls visit_train(train, backlog_bytes) with the backlog that each train met in a bottleneck of `rate`.
void replay_trains(std::span<const UplinkTrain> trains, BitRate rate, auto visit_train) {
  double backlog_bytes = 0;
  TimePoint time = kDistantPast;
  for (const UplinkTrain& train : trains) {
    backlog_bytes = std::max(0.0, backlog_bytes - rate.get_byte_count(train.send_time - time));
    time = train.send_time;
    visit_train(train, backlog_bytes);
    backlog_bytes += get_passed_bytes(train);
  }
}

std::optional<LossHistogram::Threshold> find_threshold(std::span<const UplinkTrain> trains, BitRate rate) {
  LossHistogram histogram;
  bool is_in_outage = false;
  replay_trains(trains, rate, [&](const UplinkTrain& train, double backlog_bytes) {
    const bool is_lost = train.lost_byte_count == train.byte_count;
    if (std::exchange(is_in_outage, is_lost) && is_lost) return;
    // A small packet counts as a typical one, so that its bucket does not depend on whether it was lost.
    const uint64_t end_offset = train.lost_byte_count > 0 ? train.first_loss_offset + kTypicalPacketSize
                                                          : std::max<uint64_t>(train.byte_count, kTypicalPacketSize);
    // The bound matters only for the bytes that a sibling reports.
    const uint64_t step = std::max<uint64_t>(kTypicalPacketSize, end_offset / 64);
    for (uint64_t offset = end_offset; offset > 0; offset -= std::min(offset, step)) {
      histogram.add_packet(backlog_bytes + static_cast<double>(offset));
    }
    if (train.lost_byte_count > 0) histogram.add_loss(backlog_bytes + static_cast<double>(end_offset));
  });
  return histogram.find_threshold();
}

// A large bucket runs empty only under lasting overload, and then passes exactly its rate.
bool is_lasting_overload(std::span<const UplinkTrain> trains, BitRate rate) {
  while (!trains.empty() && trains.back().lost_byte_count == 0) trains = trains.first(trains.size() - 1);
  if (trains.empty()) return false;
  const TimePoint end_time = trains.back().send_time;
  const auto first = std::ranges::find_if(trains, [&](const UplinkTrain& train) {
    return train.lost_byte_count > 0 && end_time - train.send_time < kShortWindow;
  });
  const Duration duration = end_time - first->send_time;
  const Totals totals = sum_trains({first + 1, trains.end()}, true);
  return duration > kShortWindow / 3 &&
         is_within_step(BitRate::from_transfer(totals.byte_count - totals.lost_byte_count, duration), rate);
}

std::optional<DropFit> fit_drops(std::span<const UplinkTrain> trains, BitRate current_rate, BitRate expected_rate) {
  const Totals totals = sum_trains(trains, true);
  if (totals.lost_byte_count < kMinByteCount) return std::nullopt;
  std::optional<BitRate> measured_rate = measure_rate(trains, current_rate);
  std::optional<LossHistogram::Threshold> threshold = find_threshold(trains, measured_rate.value_or(current_rate));
  // A small bucket overflows whenever the sender wakes late, so less may have passed than the rate allows.
  if (measured_rate.value_or(current_rate) < expected_rate) {
    const auto alternative = find_threshold(trains, expected_rate);
    // Under overload the tail of every train is lost, which at expected_rate looks like a threshold too low to pace by.
    const bool is_usable =
        alternative && alternative->backlog_bytes > expected_rate.get_byte_count(kMinPacedBacklog * 3 / 2);
    if (is_usable && (!threshold || alternative->significance > threshold->significance)) {
      threshold = alternative;
      measured_rate = current_rate = expected_rate;
    }
  }
  if (!threshold) return std::nullopt;
  const BitRate rate = measured_rate.value_or(current_rate);
  const Duration drop_backlog = rate.get_transfer_time(threshold->backlog_bytes);
  if (drop_backlog >= kMaxDropBacklog && !is_lasting_overload(trains, rate)) return std::nullopt;
  return DropFit{.rate = rate,
                 .is_rate_measured = measured_rate.has_value(),
                 .drop_backlog = drop_backlog,
                 .significance = threshold->significance,
                 .loss_ratio = totals.lost_byte_count / totals.byte_count,
                 .is_from_overshoot = 2 * sum_trains(trains, false).lost_byte_count < totals.lost_byte_count};
}

// A bucket that was empty before the first of `trains` has dropped packets at every backlog, so it shows no threshold.
std::optional<DropFit> fit_empty_bucket(std::span<const UplinkTrain> trains, BitRate current_rate) {
  const Totals totals = sum_trains(trains, true);
  if (2 * totals.lost_byte_count <= totals.byte_count) return std::nullopt;
  const std::optional<BitRate> rate = measure_rate(trains, current_rate);
  if (!rate || !is_lasting_overload(trains, *rate)) return std::nullopt;
  return DropFit{.rate = *rate,
                 .is_rate_measured = true,
                 .drop_backlog = kMaxDropBacklog,
                 .significance = kSignificance,
                 .loss_ratio = totals.lost_byte_count / totals.byte_count};
}

Duration find_max_lossless_backlog(std::span<const UplinkTrain> trains, BitRate rate) {
  double max_backlog_bytes = 0;
  replay_trains(trains, rate, [&](const UplinkTrain& train, double backlog_bytes) {
    if (train.lost_byte_count == 0) max_backlog_bytes = std::max(max_backlog_bytes, backlog_bytes);
  });
  return rate.get_transfer_time(max_backlog_bytes);
}

}  // namespace

bool has_loss_ratio(std::span<const UplinkTrain> trains, double loss_ratio) {
  const Totals totals = sum_trains(trains, true);
  return totals.lost_byte_count >= std::max(kMinByteCount / 2, totals.byte_count * loss_ratio);
}

std::optional<DropFit> fit_overflow(std::span<const UplinkTrain> trains) {
  const std::optional<DropFit> fit = fit_drops(trains, kMaxCapacity, BitRate{});
  return fit && fit->is_rate_measured ? fit : std::nullopt;
}

bool DropDetector::start_examination(TimePoint now, uint64_t lost_byte_count, const CapacityArbiter& arbiter) {
  if (static_cast<double>(lost_byte_count - lost_byte_count_) >= kMinByteCount) {
    lost_byte_count_ = lost_byte_count;
    loss_time_ = now;
  }
  return now - loss_time_ < kSettlingTime || loss_ratio_before_trial_ || arbiter.get_model().drop_backlog;
}

std::optional<DropFit> DropDetector::examine_trains(TimePoint now, std::span<const UplinkTrain> trains,
                                                    CapacityArbiter& arbiter) {
  const BitRate configured_rate = arbiter.get_configured_rate();
  const std::optional<DropFit> fit =
      fit_drops(trains, arbiter.get_rate(), configured_rate > BitRate{} ? configured_rate : arbiter.get_peak_rate(now));
  if (fit) return fit;
  // On one link, random loss looks the same. The caller requires an uplink's loss to show on several.
  if (configured_rate > BitRate{}) {
    if (const std::optional empty_bucket = fit_empty_bucket(trains, arbiter.get_rate())) return empty_bucket;
  }
  if (loss_ratio_before_trial_) {
    evaluate_trial(now, trains, arbiter);
  } else if (arbiter.get_model().drop_backlog) {
    arbiter.record_lossless_backlog(now, find_max_lossless_backlog(trains, arbiter.get_rate()));
  }
  return std::nullopt;
}

void DropDetector::apply_fit(TimePoint now, const DropFit& fit, CapacityArbiter& arbiter) {
  arbiter.record_drops(now, fit.rate, fit.drop_backlog);
  start_time_ = now;
  loss_ratio_before_trial_ = fit.loss_ratio;
}

void DropDetector::withdraw_recent_fits(TimePoint now, CapacityArbiter& arbiter) {
  arbiter.record_misattribution(now - kSettlingTime);
  start_time_ = now;
  loss_ratio_before_trial_.reset();
}

void DropDetector::evaluate_trial(TimePoint now, std::span<const UplinkTrain> trains, CapacityArbiter& arbiter) {
  const Totals totals = sum_trains(trains, false);
  const double expected_lost_bytes = totals.byte_count * *loss_ratio_before_trial_;
  const bool is_tested = expected_lost_bytes >= 2 * kMinByteCount;
  if (!is_tested && now - start_time_ < kSettlingTime) return;
  loss_ratio_before_trial_.reset();
  const bool is_confirmed = totals.lost_byte_count <= (expected_lost_bytes / 2) + kTypicalPacketSize;
  arbiter.record_drop_trial_result(now, is_confirmed);
  if (is_confirmed) remaining_loss_ratio_ = totals.lost_byte_count / std::max(totals.byte_count, kMinByteCount);
}

TimePoint DropDetector::get_window_start(TimePoint end_time) const {
  return std::max(start_time_, end_time - kSettlingTime);
}

std::optional<double> DropDetector::take_remaining_loss_ratio() {
  return std::exchange(remaining_loss_ratio_, std::nullopt);
}

}  // namespace viewcast
