#include "core/forest/source_routing/queue_model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace viewcast {
namespace {

// Rates. A downlink's overload would cost frames of any rank, so it is kept a little emptier.
constexpr float kMaxFifoUtilization = 0.95F;
constexpr float kMaxRateErrorShare = 0.15F;  // Of the capacity, from changes that the reports do not show yet.
// A lost copy costs more than its value, since it must join again. Its source thus gains by removing one that cannot
// fit.
constexpr float kShedCostFactor = 1.1F;
// A source values a copy that is shown more than kShedCostFactor does. Once the confirmed rate exceeds the capacity,
// the factor therefore rises, by 1 at this share of kMaxRateErrorShare.
constexpr float kCertainOverloadShare = 0.5F;

// What is ahead of a frame.
constexpr float kOtherSourceShare = 0.3F;    // Of other sources' frames with less slack, whose ticks overlap in part.
constexpr float kReservedBurstMs = 15;       // Of the reserved rate.
constexpr float kOwnKeyframeFactor = 1.05F;  // A key frame's size varies, and the largest one breaks the chain.
constexpr float kOtherKeyframeShare = 0.6F;  // The source can time those, and they are rarely first.

// The random backlog.
constexpr float kJitterMs = 4;
constexpr float kMinIdleShare = 0.1F;      // Frames that miss their deadline leave even a full queue.
constexpr float kRandomFrameShare = 0.2F;  // Of the frames of a scheduled queue. All of a downlink's arrive at random.
// The key frames of one copy that the source's scheduler fails to keep apart from others, on its own uplink and
// elsewhere.
constexpr float kSourceKeyframesPerMs = 0.00003F;
constexpr float kKeyframesPerMs = 0.001F;
constexpr float kFifoLengthMs = 55;  // A longer backlog overflows a router's queue.
constexpr float kLostShareWithoutMargin = 0.35F;
// Key frames differ in size by this share, so the smaller ones still arrive where the margin is negative.
constexpr float kKeyframeSpreadShare = 0.25F;

// exp(-exponent) for a positive exponent, within 0.04.
float approximate_decay(float exponent) {
  float factor = std::max(1 - (exponent / 8), 0.F);
  factor *= factor;
  factor *= factor;
  return factor * factor;
}

// The probability that a rate which exceeds a capacity by `excess` on average does so at a given time. `excess` is in
// units of the largest error of both.
float get_overload_probability(float excess) {
  const float distance = std::max(1 - std::abs(excess), 0.F);
  return excess < 0 ? distance * distance / 2 : 1 - (distance * distance / 2);
}

// An overload costs the copies of the least value per byte, until their rates add up to the excess.
float estimate_shed_value(std::span<const RoutedCopy* const> copies, float excess_rate, float unconfirmed_rate,
                          float max_rate_error) {
  float shed_value = 0;
  std::pair<float, size_t> previous(-1, 0);
  for (size_t count = 0; excess_rate > -max_rate_error && count < copies.size(); ++count) {
    std::pair<float, size_t> lowest(std::numeric_limits<float>::infinity(), 0);
    for (size_t index = 0; index < copies.size(); ++index) {
      const std::pair entry(copies[index]->value / copies[index]->rate, index);
      if (entry > previous) lowest = std::min(lowest, entry);
    }
    const float certainty =
        std::clamp((excess_rate - unconfirmed_rate) / (kCertainOverloadShare * max_rate_error), 0.F, 1.F);
    const float cost_factor = (kShedCostFactor * get_overload_probability(excess_rate / max_rate_error)) + certainty;
    shed_value += copies[lowest.second]->value * cost_factor;
    excess_rate -= copies[lowest.second]->rate;
    previous = lowest;
  }
  return shed_value;
}

}  // namespace

float estimate_lost_value(const QueueCapacity& capacity, QueueDiscipline discipline,
                          std::span<const RoutedCopy* const> copies) {
  if (copies.empty()) return 0;
  const bool is_fifo = discipline == QueueDiscipline::kFifo;
  float rate = capacity.reserved_rate;
  float unconfirmed_rate = 0;
  float variance = 0;
  for (const RoutedCopy* copy : copies) {
    rate += copy->rate;
    unconfirmed_rate += copy->unconfirmed_rate;
    const float keyframes_per_ms = !is_fifo && copy->sender == copy->source ? kSourceKeyframesPerMs : kKeyframesPerMs;
    variance += ((is_fifo ? 1 : kRandomFrameShare) * copy->rate * copy->frame_size) +
                (keyframes_per_ms * copy->keyframe_excess * copy->keyframe_excess);
  }
  const float ms_per_byte = 1 / std::max(capacity.rate, 1e-3F);
  const float idle_share = std::max(1 - (rate * ms_per_byte), 0.F) + kMinIdleShare;
  const float inverse_backlog = 1 / (kJitterMs + (variance * ms_per_byte * ms_per_byte / (2 * idle_share)));

  float lost_value = estimate_shed_value(copies, rate - (capacity.rate * (is_fifo ? kMaxFifoUtilization : 1)),
                                         unconfirmed_rate, kMaxRateErrorShare / ms_per_byte);
  std::array<float, kMaxRoutedSiteCount> source_bytes{};
  std::array<float, kMaxRoutedSiteCount> source_keyframe_bytes{};
  float total_bytes = 0;
  for (size_t index = 0; index < copies.size(); ++index) {
    const RoutedCopy& copy = *copies[index];
    float margin_ms = 0;
    if (is_fifo) {
      margin_ms = std::min(copy.slack_ms - ((copy.frame_size + copy.keyframe_excess) * ms_per_byte), kFifoLengthMs);
    } else {
      float keyframe_bytes = copy.keyframe_excess;
      for (const RoutedCopy* earlier : copies.first(copy.keyframe_excess > 0 ? index : 0)) {
        if (earlier->track_index == copy.track_index && earlier->source == copy.source)
          keyframe_bytes += copy.keyframe_excess;
      }
      total_bytes += copy.frame_size;
      const float own_bytes = source_bytes[copy.source] += copy.frame_size;
      float& other_keyframe_bytes = source_keyframe_bytes[copy.source];
      const float bytes = own_bytes + (kOtherSourceShare * (total_bytes - own_bytes)) +
                          (capacity.reserved_rate * kReservedBurstMs) +
                          std::max(keyframe_bytes * kOwnKeyframeFactor, other_keyframe_bytes * kOtherKeyframeShare);
      other_keyframe_bytes = std::max(other_keyframe_bytes, keyframe_bytes);
      margin_ms = copy.slack_ms - (bytes * ms_per_byte);
    }
    lost_value +=
        copy.urgent_value *
        (margin_ms > 0 ? kLostShareWithoutMargin * approximate_decay(margin_ms * inverse_backlog)
                       : kLostShareWithoutMargin -
                             (margin_ms / (kJitterMs + (kKeyframeSpreadShare * copy.keyframe_excess * ms_per_byte))));
  }
  return lost_value;
}

}  // namespace viewcast
