#include "lab/baselines/planned_policy.h"

#include "core/forest/candidates.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr Duration kPlanInterval = 20ms;
constexpr Duration kPlannedQueueDelay = 24ms;  // Per hop.

bool is_valid(const PlanInput& input) {
  return input.demands.size() <= kMaxTracksPerMessage && std::ranges::all_of(input.links, [](const PlanLink& link) {
           return link.delay > Duration() && link.delay < 1h;
         });
}

}  // namespace

bool PlannedPolicy::receive_message(SiteId sender, Topic topic, ByteSpan message) {
  if (topic == Topic::kPlanInput) {
    std::optional input = decode_message<PlanInput>(message);
    if (!input || !is_valid(*input)) return false;
    inputs_[sender] = std::move(*input);
    return true;
  }
  const std::optional output = decode_message<PlanOutput>(message);
  if (output) apply_output(*output);
  return output.has_value();
}

void PlannedPolicy::exchange_state(TimePoint now) {
  if (!site_.neighbors.empty() && site_.neighbors.begin()->first < site_.config.site) {
    sender_.send_if_changed(now, site_.neighbors.begin()->first, Topic::kPlanInput, encode_message(make_input()));
    return;
  }
  if (now < plan_time_) return;
  plan_time_ = now + kPlanInterval;
  std::erase_if(inputs_, [&](const auto& entry) { return !site_.neighbors.contains(entry.first); });
  inputs_[site_.config.site] = make_input();
  planner_.update_plan(inputs_);
  for (const auto& [id, input] : inputs_) {
    if (id == site_.config.site) {
      apply_output(planner_.get_output(id));
    } else {
      sender_.send_if_changed(now, id, Topic::kPlanOutput, encode_message(planner_.get_output(id)));
    }
  }
}

PlanInput PlannedPolicy::make_input() const {
  PlanInput input;
  double wire_overhead = 1;
  for (const auto& [id, neighbor] : site_.neighbors) {
    const Duration delay = neighbor.path.one_way_delay + kPlannedQueueDelay;
    input.links.push_back(
        {id, neighbor.path.capacity / neighbor.path.wire_overhead, delay / kDelayResolution * kDelayResolution});
    wire_overhead = std::max(wire_overhead, neighbor.path.wire_overhead);
  }
  input.uplink_capacity = site_.uplink_capacity / wire_overhead;
  input.downlink_capacity = site_.downlink_capacity / wire_overhead;
  for (const auto& [track, node] : site_.nodes) {
    const float value = node.get_local_value();
    if (value > 0) input.demands.push_back({track, value, node.descriptor.rate});
  }
  return input;
}

void PlannedPolicy::apply_output(const PlanOutput& output) {
  planned_parents_.clear();
  for (const PlannedParent& entry : output.parents) planned_parents_[entry.track] = entry.parent;
}

void PlannedPolicy::adjust_candidates(const TreeNode& node, std::vector<Candidate>& candidates) {
  const auto parent = planned_parents_.find(node.track);
  for (Candidate& candidate : candidates) {
    const bool is_planned = parent != planned_parents_.end() && parent->second == candidate.site;
    candidate.min_bid = is_planned ? 0 : 2 * node.surplus;
    candidate.firm_min_bid.reset();
    candidate.overhead_cost = is_planned ? -node.surplus : kInfiniteCost;
  }
}

}  // namespace viewcast
