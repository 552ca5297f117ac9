#include "core/gateway/cpu_admission.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

enum Tier : uint8_t { kInsideTier, kOutsideBaseTier, kOutsideUpperTier, kRetainedTier };

uint8_t count_needed_layers(const LastHopStream& stream) {
  return static_cast<uint8_t>(
      std::min<size_t>({stream.layers.size(), stream.layer_limit, stream.available_layer_count}));
}

}  // namespace

CpuAdmission::Key CpuAdmission::get_key(const CpuViewer& viewer, size_t index, uint8_t layer) {
  if (!viewer.accepts_partial_frames) layer = 0;
  if (viewer.streams[index].weight <= 0) return {kRetainedTier, layer, index, viewer.arrival_index};
  if (viewer.viewer_class == ViewerClass::kInside) return {kInsideTier, layer, index, viewer.arrival_index};
  if (layer > 0) return {kOutsideUpperTier, layer, index, viewer.arrival_index};
  return {kOutsideBaseTier, static_cast<uint64_t>(viewer.viewer_class), viewer.arrival_index, index};
}

void CpuAdmission::record_load(double busy_share, Duration batch_wait) {
  // The CpuBudget neither lowers nor raises its rate at this load.
  constexpr double kNeutralLoad = 0.95;
  busy_sample_count_ = busy_share > kNeutralLoad ? busy_sample_count_ + 1 : 0;
  is_batch_wait_long_ = busy_sample_count_ > 0 && batch_wait > kMaxBatchWait / 2;
  const bool refuses_viewers = cutoff_ && cutoff_->front() <= kOutsideBaseTier;
  const bool may_shed = batch_wait > kMaxBatchWait ||
                        busy_sample_count_ > (refuses_viewers ? kMaxRefusingSampleCount : kMaxBusySampleCount);
  budget_.record_load(may_shed ? busy_share : std::min(busy_share, kNeutralLoad), admitted_rate_, requested_rate_);
  // The rate of a loop with much idle time grows by one or two more steps.
  for (const double max_load : {0.7, 0.6}) {
    if (busy_share < max_load) budget_.record_load(busy_share, admitted_rate_, requested_rate_);
  }
}

void CpuAdmission::add_claims(const CpuViewer& viewer) {
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    const LastHopStream& stream = viewer.streams[index];
    for (uint8_t layer = 0; layer < count_needed_layers(stream); ++layer) {
      const BitRate rate = stream.layers[layer].rate + layer_cost_;
      added_rate_ += rate;
      if (budget_.get_rate()) claims_.emplace_back(get_key(viewer, index, layer), rate);
    }
  }
}

void CpuAdmission::update_cutoff() {
  admitted_rate_ = requested_rate_ = std::exchange(added_rate_, {});
  cutoff_.reset();
  if (const std::optional<BitRate> rate = budget_.get_rate()) {
    std::ranges::sort(claims_, {}, &std::pair<Key, BitRate>::first);
    admitted_rate_ = {};
    for (const auto& [key, claim_rate] : claims_) {
      if (admitted_rate_ + claim_rate > std::max(*rate, kMinRate)) {
        cutoff_ = key;
        break;
      }
      admitted_rate_ += claim_rate;
    }
  }
  claims_.clear();
}

uint8_t CpuAdmission::get_layer_limit(const CpuViewer& viewer, size_t index) const {
  for (uint8_t layer = 0; cutoff_ && layer < count_needed_layers(viewer.streams[index]); ++layer) {
    if (get_key(viewer, index, layer) >= *cutoff_) return layer;
  }
  return kMaxLayerCount;
}

}  // namespace viewcast
