#include "core/link/repair_planner.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

// What a lost frame costs, in frames' worth of bytes. See journal/loss-repair.md.
constexpr double kFrameLossCost = 8;
// A frame of lower priority than one viewer's top rank costs proportionally less, down to this factor.
constexpr float kMinPriorityFactor = 0.5F;
// The loss of layer 0 also takes the upper layers of its frame, which are several times as large.
constexpr float kBaseLayerCostFactor = 4;
// With inter-frame coding a loss also takes the frames up to the next key frame.
constexpr double kDeltaStreamCostFactor = 8;
// A repair that takes this long costs as much as the loss of the frame.
constexpr Duration kDelayWorthOneLoss = 3s;
// From a loss to its report, and from the report to the retransmission, beyond the round trip.
constexpr Duration kRetransmissionMargin = 8ms;
// A viewer stalls an instant for no longer than this, whatever the deadline leaves (release_timer.cpp).
constexpr Duration kMaxRepairDelay = 170ms;
constexpr double kRemoteBudgetRatio = 0.2;
constexpr double kLocalBudgetRatio = 2;

constexpr double kOverheadDecayPerFrame = 1 - (1.0 / 128);
constexpr Duration kOverheadLifetime = 2s;
// The predicted overhead weighs as much as this many sent frames.
constexpr double kPredictionFrameCount = 8;
constexpr double kDefaultFrameSize = 100'000;
constexpr double kMaxSeededOverhead = 10;
// Spare parity costs CPU time and traffic, so a path gets it only for this long after a loss,
constexpr Duration kLossMemory = 60s;
// and only if a retransmission takes long enough to delay an instant noticeably.
constexpr Duration kMinSpareParityRoundTrip = 15ms;
// Admission refuses nothing below this utilization.
constexpr double kScarceUtilization = 0.75;
// Below it, and where no retransmission fits, parity is added until the hop is expected to lose this share of a track's
// value. The CPU time per frame byte is proportional to a segment's parity count, so only up to kMaxSpareParityCount
// symbols.
constexpr double kResidualLossShare = 0.0005;
constexpr uint32_t kMaxSpareParityCount = 6;

// `loss_cost` is in multiples of the segment's size.
uint32_t choose_spare_parity_count(const LossModel& model, uint32_t source_count, double loss_cost) {
  uint32_t count = 0;
  while (count < std::min(kMaxSpareParityCount, source_count + 1) &&
         get_failure_probability(model, source_count + count, count) * loss_cost >
             kResidualLossShare * kFrameLossCost) {
    ++count;
  }
  return count;
}

}  // namespace

LossModel RepairPlanner::get_loss_model() const {
  return {path_.get_expected_loss_ratio(), path_.get_estimate().mean_loss_burst_length};
}

// In multiples of the segment's size. A key frame is worth no more for being large.
double RepairPlanner::get_loss_cost(const Transfer& transfer, const SegmentLayout& layout) {
  const TrackDescriptor& descriptor = transfer.options.descriptor;
  const double mean_frame_size =
      descriptor.is_inter_coded ? descriptor.rate.get_byte_count(descriptor.period) : transfer.frame->get_info().size;
  const float priority = transfer.options.priority;
  double factor = transfer.is_base_layer() ? kBaseLayerCostFactor : std::clamp(priority, kMinPriorityFactor, 1.0F);
  if (transfer.options.has_inter_coded_upper_layer && !transfer.is_inter_coded()) {
    factor *= std::max(kDeltaStreamCostFactor * priority, 1.0);
  }
  return kFrameLossCost * factor * (transfer.is_inter_coded() ? kDeltaStreamCostFactor : 1) * (mean_frame_size + 1) /
         (layout.get_description().length + 1);
}

// The share of a loss's cost that remains when retransmissions may use `slack`.
double RepairPlanner::get_retransmission_discount(Duration slack, uint32_t source_count) const {
  const Duration attempt_time = path_.get_round_trip_time() + kRetransmissionMargin;
  const auto attempt_count = slack / attempt_time;
  if (attempt_count < 1 || path_.get_context().config.repair_policy == RepairPolicy::kFecOnly) return 1;
  if (attempt_time > kMaxRepairDelay) return 1;
  const LossModel model = get_loss_model();
  const double lost_count = model.mean_burst_length + (model.loss_ratio * source_count);
  const double failure_probability = lost_count * std::pow(2 * model.loss_ratio, static_cast<double>(attempt_count));
  return std::min(1.0, failure_probability + (to_seconds(attempt_time) / to_seconds(kDelayWorthOneLoss)));
}

RepairPlanner::Plan RepairPlanner::plan_repair(TimePoint now, const Transfer& transfer,
                                               const SegmentLayout& layout) const {
  const LinkContext& context = path_.get_context();
  const TimePoint arrival_time = now + path_.get_transit_time();
  // A frame that has missed its target can still serve the peer's own viewers.
  const TimePoint due_time = arrival_time <= transfer.options.arrival_target ? transfer.options.arrival_target
                                                                             : transfer.options.arrival_deadline;
  const double discount = get_retransmission_discount(due_time - arrival_time, layout.get_source_count());
  // Loss inside a site comes from full buffers, which parity would only fill further, unless the path is wireless.
  const bool is_wired = path_.is_local() && path_.get_round_trip_time() < 2 * kRetransmissionMargin;
  if (is_wired && discount < 1) return {.needs_tail_ping = true};

  const double loss_cost = get_loss_cost(transfer, layout);
  const LossModel model = get_loss_model();
  Plan plan;
  if (context.config.repair_policy != RepairPolicy::kNackOnly) {
    plan.parity_count = choose_parity_count(model, layout.get_source_count(), loss_cost * discount);
    if (!path_.is_local() && !transfer.options.is_speculative && now - last_loss_time_ < kLossMemory) {
      const double utilization = context.capacity.get_utilization(now, path_.get_id());
      // Behind a token bucket, idle time is not free: the next frames need the tokens.
      const bool is_idle_time_free = utilization < 1 && context.capacity.get_condition(std::nullopt).burst_size == 0;
      uint32_t count = is_idle_time_free && path_.get_round_trip_time() >= kMinSpareParityRoundTrip ? 1 : 0;
      if (discount >= 1 && path_.get_estimate().loss_ratio > 0 && utilization < kScarceUtilization)
        count = std::max(count, choose_spare_parity_count(model, layout.get_source_count(), loss_cost));
      plan.spare_parity_count = count - std::min(count, plan.parity_count);
    }
  }
  const double ping_cost = static_cast<double>(path_.get_packet_overhead()) / (layout.get_description().length + 1);
  plan.needs_tail_ping = loss_cost * (1 - discount) * model.loss_ratio > ping_cost;
  return plan;
}

void RepairPlanner::record_sent_frame(TimePoint now, size_t frame_size) {
  const double ratio = path_.is_local() ? kLocalBudgetRatio : kRemoteBudgetRatio;
  const double refill_bytes = ratio * static_cast<double>(frame_size + path_.get_packet_overhead());
  budget_.add_bytes(refill_bytes, std::max(kMaxBudgetBytes, refill_bytes));
  const double decay = now - last_frame_time_ > kOverheadLifetime ? 0 : kOverheadDecayPerFrame;
  recent_wire_bytes_ *= decay;
  recent_frame_bytes_ *= decay;
  last_frame_time_ = now;
}

void RepairPlanner::seed_wire_overhead(TimePoint now, double wire_overhead) {
  recent_frame_bytes_ = get_mean_frame_size() / (1 - kOverheadDecayPerFrame);
  recent_wire_bytes_ = recent_frame_bytes_ * std::clamp(wire_overhead, 1.0, kMaxSeededOverhead);
  last_frame_time_ = now;
}

double RepairPlanner::get_mean_frame_size() const {
  const double mean_size = path_.get_context().store.get_mean_frame_size();
  return mean_size > 0 ? mean_size : kDefaultFrameSize;
}

// The prediction is for a frame of the mean size that has half its deadline to spare when it leaves.
double RepairPlanner::get_wire_overhead(TimePoint now, size_t mtu) const {
  const LinkContext& context = path_.get_context();
  const double frame_size = get_mean_frame_size();
  const auto header_size = static_cast<double>(path_.get_packet_overhead() + kSymbolHeaderSize);
  const double packet_count = std::ceil(frame_size / (static_cast<double>(mtu) - header_size));
  const auto source_count = static_cast<uint32_t>(std::min<double>(packet_count, kMaxSourceCount));
  double repair_ratio = path_.get_estimate().loss_ratio;
  if (!path_.is_local() && context.config.repair_policy != RepairPolicy::kNackOnly) {
    const Duration slack = (context.config.deadline / 2) - path_.get_transit_time();
    const double cost = kFrameLossCost * get_retransmission_discount(slack, source_count);
    repair_ratio = std::max(
        repair_ratio, static_cast<double>(choose_parity_count(get_loss_model(), source_count, cost)) / source_count);
  }
  const double predicted = (1 + (packet_count * header_size / frame_size)) * (1 + repair_ratio);
  if (now - last_frame_time_ > kOverheadLifetime) return predicted;
  const double weight = kPredictionFrameCount * frame_size;
  return (std::max(recent_wire_bytes_, recent_frame_bytes_) + (predicted * weight)) / (recent_frame_bytes_ + weight);
}

}  // namespace viewcast
