#include "core/gateway/advice_model.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "core/base/frame_info.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {
namespace {

// The squared error of a viewer that lacks the layer, relative to that at the encoder's full quality. A preview's real
// error is higher, but with the real value one low-ranked viewer could lower the rate for all others.
constexpr double kMissingLayerError = 8;
// Encoders miss their target by about a tenth, and requested key frames need room too.
constexpr double kMaxUtilization = 0.85;
// The share of a copy's slack that the frames of one tick may take. The rest is for a key frame and for other queues.
constexpr double kTickSlackShare = 0.5;
// An encoder that has not reached its full quality yet may exceed its peak rate by this factor.
constexpr double kGrowthFactor = 1.25;

// One track's share of an uplink or a link.
struct Share {
  double value = 0;
  double copy_count = 0;
  BitRate peak_rate;
  bool is_base_layer = false;
  BitRate rate;  // divide_capacity sets it.

  [[nodiscard]] double get_weight() const { return copy_count > 0 ? std::sqrt(value / copy_count) : 0; }
};

// Sets each share's rate. Base layers keep their rate while they fit. The other shares divide the rest by
// water-filling: what one cannot use goes to the others. Each still gets at least its weight's proportion of
// `capacity`.
void divide_capacity(BitRate capacity, std::span<Share> shares) {
  std::vector<Share*> order;
  double weight = 0;
  BitRate base_rate = BitRate::from_bps(1);
  for (const Share& share : shares) base_rate += share.peak_rate * (share.is_base_layer ? share.copy_count : 0);
  for (Share& share : shares) {
    if (share.is_base_layer) share.rate = share.peak_rate * (capacity / base_rate);
    if (share.is_base_layer || share.get_weight() == 0) continue;
    order.push_back(&share);
    weight += share.get_weight() * share.copy_count;
  }
  capacity -= std::min(base_rate, capacity);
  if (order.empty()) return;
  std::ranges::sort(order, {}, [](const Share* share) { return share->peak_rate / share->get_weight(); });
  const BitRate plain_level = capacity / weight;
  for (Share* share : order) {
    const double own_weight = share->get_weight();
    const BitRate used_rate =
        std::min(capacity * (own_weight / std::max(weight, own_weight)), share->peak_rate * kGrowthFactor);
    share->rate = std::max(used_rate, plain_level * own_weight);
    capacity -= used_rate * share->copy_count;
    weight -= own_weight * share->copy_count;
  }
}

struct CopyLimit {
  double value = 0;
  double limit = 0;
};

// The limit with the least weighted error. The encoder has no use for more than full_quality_limit.
double choose_limit(std::span<const CopyLimit> copies, double local_value, double full_quality_limit) {
  const double reference = std::min(full_quality_limit, std::ranges::max(copies, {}, &CopyLimit::limit).limit);
  const auto get_error = [&](const CopyLimit& candidate) {
    const double served_error = std::max(reference / std::max(candidate.limit, 1.0), 1.0);
    double error = local_value * served_error;
    for (const CopyLimit& copy : copies) {
      error += copy.value * (copy.limit >= candidate.limit ? served_error : kMissingLayerError);
    }
    return error;
  };
  return std::ranges::min(copies, {}, get_error).limit;
}

bool is_reachable(const RequestedCopy& copy) {
  return copy.slack > 0us && copy.value > 0;
}

// Counts the copies of `track` for which the uplink should have room. Each copy lowers the rate of the others, which
// adds an error of about the mean value of a copy. A copy counts only if its own viewers gain more than that.
Share make_uplink_share(const AdvisedTrack& track) {
  Share all;
  for (const RequestedCopy& copy : track.copies) {
    if (!is_reachable(copy)) continue;
    all.value += copy.value;
    ++all.copy_count;
  }
  Share share{
      .value = all.value + track.local_value, .peak_rate = track.peak_rate, .is_base_layer = track.is_base_layer};
  for (const RequestedCopy& copy : track.copies) {
    if (is_reachable(copy) && copy.value * (kMissingLayerError - 1) * all.copy_count >= all.value) ++share.copy_count;
  }
  return share;
}

uint32_t to_frame_size(double byte_count) {
  return static_cast<uint32_t>(std::clamp<double>(byte_count, 0, kMaxFrameSize));
}

// Below peak_rate / kMissingLayerError, a layer is worse than none. That bounds its rate only while some viewer can
// receive that much: through a copy, or at the own site if the others keep a lower layer. Otherwise min_share does.
BitRate get_min_rate(const AdvisedTrack& track, std::span<const CopyLimit> limits, BitRate min_share) {
  const BitRate rate = track.peak_rate / kMissingLayerError;
  const bool has_receiver = (track.is_upper_layer && track.local_value > 0) ||
                            std::ranges::max(limits, {}, &CopyLimit::limit).limit >= rate.to_bps();
  return has_receiver ? rate : std::min(rate, std::max(min_share, kMinTrackRate));
}

// Returns 0 for a track without a reachable copy.
std::vector<BitRate> derive_rates(BitRate uplink_capacity, std::span<const AdvisedTrack> tracks) {
  struct Link {
    std::vector<Share> shares;  // By track index.
    BitRate weighted_capacity;  // Each copy's slack allows another capacity. This is their sum, weighted by value.
    double value = 0;
  };
  std::vector<Share> uplink_shares;
  std::map<SiteId, Link> links;
  for (const AdvisedTrack& track : tracks) {
    for (const RequestedCopy& copy : track.copies) {
      if (!is_reachable(copy)) continue;
      Link& link = links[copy.child];
      link.shares.resize(tracks.size());
      link.shares[uplink_shares.size()] = {
          .value = copy.value, .copy_count = 1, .peak_rate = track.peak_rate, .is_base_layer = track.is_base_layer};
      const double utilization =
          std::min(kMaxUtilization, kTickSlackShare * to_seconds(copy.slack) / to_seconds(track.period));
      link.weighted_capacity += std::min(copy.link_capacity, uplink_capacity) * utilization * copy.value;
      link.value += copy.value;
    }
    uplink_shares.push_back(make_uplink_share(track));
  }
  divide_capacity(uplink_capacity * kMaxUtilization, uplink_shares);
  for (auto& [child, link] : links) divide_capacity(link.weighted_capacity / link.value, link.shares);

  std::vector<BitRate> rates(tracks.size());
  for (size_t index = 0; index < tracks.size(); ++index) {
    const AdvisedTrack& track = tracks[index];
    std::vector<CopyLimit> limits;
    BitRate max_capacity;
    for (const RequestedCopy& copy : track.copies) {
      if (!is_reachable(copy)) continue;
      max_capacity = std::max(max_capacity, std::min(copy.link_capacity, uplink_capacity));
      limits.push_back(
          {copy.value, std::min(links.at(copy.child).shares[index].rate, uplink_shares[index].rate).to_bps()});
    }
    if (limits.empty()) continue;
    // Base layers may leave the other tracks no capacity, and a rate of 0 would mean no limit.
    const BitRate min_share = max_capacity / (kMissingLayerError * static_cast<double>(tracks.size()));
    rates[index] = std::max(BitRate::from_bps(choose_limit(limits, track.local_value, track.peak_rate.to_bps())),
                            get_min_rate(track, limits, min_share));
  }
  return rates;
}

struct SizeLimits {
  double frame_size = kMaxFrameSize;
  double keyframe_size = kMaxFrameSize;
};

// Returns the largest frames with which `copy` arrives in time. It waits for the copies that have no more slack. Their
// dependent frames may all grow at once, as when dancers start to move, so those share the spare time. Only one track
// has a key frame at a time, so a key frame gets all of the spare time.
SizeLimits derive_size_limits(BitRate uplink_capacity, std::span<const AdvisedTrack> tracks,
                              std::span<const BitRate> rates, size_t track_index, const RequestedCopy& copy) {
  const double frame_size = rates[track_index].get_byte_count(tracks[track_index].period);
  SizeLimits limits;
  for (const bool is_link : {false, true}) {
    double tick_size = 1;
    double own_copy_count = 0;
    for (size_t index = 0; index < tracks.size(); ++index) {
      for (const RequestedCopy& other : tracks[index].copies) {
        if (!is_reachable(other) || (is_link ? other.child != copy.child : other.slack > copy.slack)) continue;
        tick_size += rates[index].get_byte_count(tracks[index].period);
        own_copy_count += index == track_index ? 1 : 0;
      }
    }
    const double window_size =
        (is_link ? std::min(copy.link_capacity, uplink_capacity) : uplink_capacity).get_byte_count(copy.slack) *
        kMaxUtilization;
    const double scaled_size = frame_size * window_size / tick_size;
    limits.frame_size = std::min(limits.frame_size, scaled_size);
    limits.keyframe_size = std::min(limits.keyframe_size,
                                    std::max(scaled_size, frame_size + ((window_size - tick_size) / own_copy_count)));
  }
  return limits;
}

}  // namespace

std::vector<LayerAdvice> derive_advice(BitRate uplink_capacity, std::span<const AdvisedTrack> tracks) {
  const std::vector<BitRate> rates = derive_rates(uplink_capacity, tracks);
  std::vector<LayerAdvice> results(tracks.size());
  for (size_t index = 0; index < tracks.size(); ++index) {
    const AdvisedTrack& track = tracks[index];
    std::vector<CopyLimit> frame_limits;
    std::vector<CopyLimit> keyframe_limits;
    for (const RequestedCopy& copy : track.copies) {
      const SizeLimits limits =
          is_reachable(copy) ? derive_size_limits(uplink_capacity, tracks, rates, index, copy) : SizeLimits{0, 0};
      frame_limits.push_back({copy.value, limits.frame_size});
      keyframe_limits.push_back({copy.value, limits.keyframe_size});
    }
    if (rates[index] <= BitRate()) continue;
    // A size limit above mean_size affects only single frames, so it counts as no loss of quality.
    const double mean_size = std::min(rates[index], track.peak_rate).get_byte_count(track.period);
    results[index] = {.target_rate = rates[index],
                      .max_frame_size = to_frame_size(choose_limit(frame_limits, track.local_value, mean_size)),
                      .max_keyframe_size = to_frame_size(choose_limit(keyframe_limits, track.local_value, mean_size))};
  }
  return results;
}

}  // namespace viewcast
