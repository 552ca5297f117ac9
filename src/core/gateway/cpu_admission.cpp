#include "core/gateway/cpu_admission.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

enum Tier : uint8_t { kInsideTier, kOutsideBaseTier, kOutsideUpperTier, kRetainedTier };

// In one load interval. Fewer handshakes take under 5% of the time.
constexpr size_t kMinArrivalCount = 6;
constexpr Duration kMaxNewcomerBatchWait = 100ms;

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
  const bool sends_only_base = admitted_rate_ <= claim_sums_.get_essential_rate() + layer_cost_;
  const bool had_arrivals = gate_.get_accepted_count() >= kMinArrivalCount;
  gate_.record_load(busy_share, admitted_rate_ + layer_cost_ < claim_sums_.get_essential_rate() ||
                                    (sends_only_base && busy_sample_count_ > 0 && batch_wait > kMaxNewcomerBatchWait));
  // The viewers of one interval's handshakes send their views in the next.
  arrivals_ = had_arrivals || gate_.get_accepted_count() >= kMinArrivalCount ? Arrivals::kSome : Arrivals::kNone;
  if (gate_.get_deferred_count() > 0 || (arrivals_ == Arrivals::kSome && is_batch_wait_long_))
    arrivals_ = arrivals_ == Arrivals::kSome ? Arrivals::kCrowd : Arrivals::kWaiting;
  const bool may_shed = batch_wait > kMaxBatchWait ||
                        busy_sample_count_ > (refuses_viewers ? kMaxRefusingSampleCount : kMaxBusySampleCount);
  budget_.record_load(may_shed ? busy_share : std::min(busy_share, kNeutralLoad), admitted_rate_, claim_sums_.rate);
  // The rate of a loop with much idle time grows by one or two more steps.
  for (const double max_load : {0.7, 0.6}) {
    if (busy_share < max_load) budget_.record_load(busy_share, admitted_rate_, claim_sums_.rate);
  }
}

void CpuAdmission::record_no_load() {
  gate_.record_load(0, false);
  arrivals_ = Arrivals::kNone;
}

void CpuAdmission::add_claims(const CpuViewer& viewer) {
  const bool is_inside = viewer.viewer_class == ViewerClass::kInside;
  added_sums_.has_outside_viewer |= !is_inside;
  if (!viewer.streams.empty() && get_layer_limit(viewer, 0) > 0)
    added_sums_.lowest_served_class = std::max(added_sums_.lowest_served_class, viewer.viewer_class);
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    const LastHopStream& stream = viewer.streams[index];
    for (uint8_t layer = 0; layer < count_needed_layers(stream); ++layer) {
      const BitRate rate = stream.layers[layer].rate + layer_cost_;
      added_sums_.rate += rate;
      if (stream.weight > 0 && (layer == 0 || !viewer.accepts_partial_frames)) {
        added_sums_.base_rate += rate;
      } else if (stream.weight > 0 && is_inside) {
        added_sums_.inside_upper_rate += rate;
      }
      if (budget_.get_rate() || arrivals_ != Arrivals::kNone) claims_.emplace_back(get_key(viewer, index, layer), rate);
    }
  }
}

void CpuAdmission::update_cutoff() {
  claim_sums_ = std::exchange(added_sums_, {});
  admitted_rate_ = claim_sums_.rate;
  // The addend covers rounding, and is less than any claim.
  const BitRate essential_rate = claim_sums_.get_essential_rate() + (layer_cost_ / 2);
  const bool is_below_essential = budget_.get_rate().value_or(essential_rate) < essential_rate;
  if (arrivals_ == Arrivals::kCrowd || arrivals_ == (is_below_essential ? Arrivals::kSome : Arrivals::kWaiting))
    budget_.set_rate(essential_rate);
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
