#include "core/capacity/burst_overflow.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "core/capacity/sample_interval.h"

namespace viewcast {
namespace {

constexpr size_t kMinOverflowCount = 3;
constexpr double kMaxHeadLossRatio = 0.125;
constexpr double kMinTailLossRatio = 0.33;
constexpr double kMinBurstLossRatio = 0.25;
constexpr double kMinLostCount = 4;
// The heads that one bottleneck spaces arrive within this ratio of their mean rate.
constexpr double kMaxSpreadRatio = 1.5;

struct Burst {
  SampleInterval arrivals;  // Up to its last packet that arrived.
  SampleInterval packets;   // Up to the start of the next burst.
  std::optional<SampleInterval> overflowed_head;
};

bool is_burst_start(const Path& path, uint64_t index) {
  const auto& samples = path.log.get_samples();
  return samples[index].send_time - samples[index - 1].send_time > kBurstGap &&
         get_queue_delay(path, samples[index]) < kCongestedDelay;
}

// The head of the burst, if it built a queue and the tail was dropped. end_index starts the next burst.
std::optional<SampleInterval> find_overflowed_head(const Path& path, uint64_t first_index, uint64_t end_index) {
  for (uint64_t index = end_index - 1; index > first_index; --index) {
    const SampleInterval head(path, first_index, index);
    if (head.get_lost_count() > kMaxHeadLossRatio * head.get_packet_count()) continue;
    const SampleInterval tail(path, index, end_index);
    const bool has_overflowed =
        tail.get_lost_count() >= std::max({kMinLostCount, kMinTailLossRatio * tail.get_packet_count(),
                                           kMinBurstLossRatio * (head.get_packet_count() + tail.get_packet_count())}) &&
        head.get_arrival_span() > (head.get_send_span() * 4 / 3) + kQueueTolerance && !head.is_downlink_contended();
    return has_overflowed ? std::optional(head) : std::nullopt;
  }
  return std::nullopt;
}

BitRate get_delivery_rate(const SampleInterval& head) {
  return BitRate::from_transfer(head.get_passed_byte_count(), head.get_arrival_span());
}

// Whether the overflows took most of the bursts of over head_byte_count, and none of those arrived above `rate`. A
// smaller burst fits the queue, or a shaper's token bucket.
bool is_rate_supported(std::span<const Burst> bursts, BitRate rate, double head_byte_count) {
  double packet_count = 0;
  double overflow_count = 0;
  for (const Burst& burst : bursts) {
    if (burst.overflowed_head) {
      if (!is_within_ratio(get_delivery_rate(*burst.overflowed_head), rate, kMaxSpreadRatio)) return false;
      overflow_count += burst.packets.get_lost_count();
    } else if (burst.packets.get_sent_byte_count() < head_byte_count) {
      continue;
    }
    packet_count += burst.packets.get_packet_count();
    const double max_byte_count = std::max(head_byte_count, rate.get_byte_count(burst.arrivals.get_arrival_span()));
    if (burst.arrivals.get_received_byte_count() > kMaxSpreadRatio * max_byte_count) return false;
  }
  return 2 * overflow_count > packet_count;
}

std::optional<BurstOverflow> measure_heads(std::span<const Burst> bursts) {
  double head_count = 0;
  double byte_count = 0;
  double packet_count = 0;
  double lost_count = 0;
  Duration duration{};
  for (const Burst& burst : bursts) {
    if (!burst.overflowed_head) continue;
    ++head_count;
    byte_count += burst.overflowed_head->get_passed_byte_count();
    packet_count += burst.overflowed_head->get_packet_count();
    lost_count += burst.overflowed_head->get_lost_count();
    duration += burst.overflowed_head->get_arrival_span();
  }
  const BitRate rate = BitRate::from_transfer(byte_count, duration);
  if (!is_rate_supported(bursts, rate, byte_count / head_count)) return std::nullopt;
  return BurstOverflow{.delivery_rate = rate, .head_loss_ratio = lost_count / packet_count};
}

}  // namespace

std::optional<BurstOverflow> find_burst_overflow(const Path& path, TimePoint evidence_time) {
  const std::optional<SampleInterval> window = find_interval(path, evidence_time, kNever);
  if (!window || window->get_lost_count() < kMinPacketCount) return std::nullopt;
  const uint64_t first_index = path.log.find_sample_index(evidence_time);
  std::vector<Burst> bursts;  // The newest first.
  std::vector<TimePoint> overflow_times;
  std::optional<uint64_t> end_index;
  for (uint64_t index = path.log.get_samples().get_end_index() - 1; index > first_index; --index) {
    if (!is_burst_start(path, index)) continue;
    const std::optional<uint64_t> next_index = std::exchange(end_index, index);
    if (!next_index) continue;
    bursts.push_back({.arrivals = {path, index, *next_index - 1},
                      .packets = {path, index, *next_index},
                      .overflowed_head = find_overflowed_head(path, index, *next_index)});
    if (!bursts.back().overflowed_head) continue;
    overflow_times.push_back(bursts.back().packets.get_start_time());
    if (overflow_times.size() >= kMinOverflowCount && overflow_times.front() - overflow_times.back() >= kReactionTime)
      return measure_heads(bursts);
  }
  return std::nullopt;
}

}  // namespace viewcast
