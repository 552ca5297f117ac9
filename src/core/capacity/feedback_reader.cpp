#include "core/capacity/feedback_reader.h"

#include <algorithm>

namespace viewcast {
namespace {

// A loss next to this much queueing is taken for an overflow. The peak of a probe stays below it.
constexpr Duration kOverflowDelay = 2 * kCongestedDelay;
// A longer run of losses is an outage, which no loss repair covers.
constexpr int64_t kMaxRandomBurstLength = 24;
// For LossCounts, an outage is a gap of this length between two packets that have arrived.
constexpr Duration kMinOutageDuration = 1s;

struct LossTotals {
  int64_t packet_count = 0;
  int64_t lost_count = 0;
  bool is_random = true;
};

void add_losses(Path& path, const DelaySample& previous, DelaySample& sample, LossTotals& totals) {
  const auto packet_count = static_cast<int64_t>(sample.packet_number - previous.packet_number);
  const int64_t lost_count = std::min(sample.lost_count - previous.lost_count, packet_count);
  const Duration queue_delay =
      std::max(sample.transit_time, previous.transit_time) - path.delays.get_base_transit_time();
  const bool is_outage =
      lost_count * 2 > packet_count &&
      (lost_count > kMaxRandomBurstLength || (lost_count > 3 && sample.send_time - previous.send_time > 150ms));
  if (queue_delay >= kOverflowDelay) sample.overflow_count = std::max<int64_t>(0, lost_count);
  const auto& trains = path.log.get_trains();
  const bool is_overshoot = trains[previous.train_index].is_overshoot || trains[sample.train_index].is_overshoot;
  const bool may_have_overflowed = queue_delay >= kOverflowDelay || is_overshoot;
  if (!may_have_overflowed && sample.send_time - previous.send_time < kMinOutageDuration) {
    path.loss_counts.packet_count += packet_count;
    path.loss_counts.lost_count += lost_count;
  }
  if (may_have_overflowed || is_outage) {
    totals.is_random = false;
    return;
  }
  totals.packet_count += packet_count;
  totals.lost_count += lost_count;
}

void update_loss(TimePoint now, const Feedback& feedback, const LossTotals& totals, Path& path) {
  path.loss.record_packets(now, static_cast<double>(totals.packet_count), static_cast<double>(totals.lost_count));
  const int32_t burst_count = path.loss.count_new_bursts(feedback.loss_burst_count);
  if (totals.is_random) path.loss.record_bursts(burst_count, static_cast<double>(totals.lost_count));
}

}  // namespace

std::optional<Duration> apply_feedback(TimePoint now, const Feedback& feedback, Path& path,
                                       const SendDelayLog& send_delays, bool is_queue_standing) {
  const auto& samples = path.log.get_samples();
  PeerClock& clock = path.clock.get_peer_clock();
  std::optional<Duration> excess_delay;
  LossTotals totals;
  for (const ArrivalReport& report : feedback.reports) {
    DelaySample* sample = path.log.add_sample(report);
    if (sample == nullptr) continue;
    sample->send_delay = send_delays.get_send_delay(sample->send_time);
    const SentTrain& train = path.log.get_trains()[sample->train_index];
    clock.record_outbound_packet(sample->send_time, report.arrival_time);
    path.delays.record_sample(*sample, train, path.link.arbiter.get_rate(), is_queue_standing);
    const auto offset = static_cast<double>((sample->packet_number - train.first_packet_number) * train.packet_size);
    const Duration predicted_time = path.delays.get_base_transit_time() + sample->send_delay + train.backlog +
                                    path.link.arbiter.get_rate().get_transfer_time(offset);
    excess_delay = std::min(excess_delay.value_or(Duration::max()), sample->transit_time - predicted_time);
    if (samples.size() > 1) add_losses(path, samples[samples.get_end_index() - 2], *sample, totals);
  }
  clock.record_inbound_packet(now, feedback.send_time);
  if (!excess_delay) return std::nullopt;
  update_loss(now, feedback, totals, path);
  path.delays.record_round_trip(now, samples.back().transit_time, now - feedback.send_time, clock.get_offset(now));
  return excess_delay;
}

}  // namespace viewcast
