#include "lab/baselines/planner.h"

#include <algorithm>
#include <queue>

#include "core/forest/admission.h"
#include "core/forest/parameters.h"

namespace viewcast {

using namespace forest_parameters;

void Planner::update_plan(const std::map<SiteId, PlanInput>& inputs) {
  load_inputs(inputs);
  remove_infeasible_copies();
  std::priority_queue<std::pair<float, Copy>> requests;
  for (const auto& [id, site] : sites_) {
    for (const auto& [track, weight] : site.weights) {
      if (track.site != id && !senders_.contains({track, id})) requests.push({weight, {track, id}});
    }
  }
  for (; !requests.empty(); requests.pop()) {
    if (senders_.contains(requests.top().second)) continue;
    // A displaced copy may only displace one of lower weight, so the chain ends.
    std::optional<Copy> displaced = place_copy(requests.top().second, true);
    while (displaced) displaced = place_copy(*displaced, false);
  }
}

PlanOutput Planner::get_output(SiteId site) const {
  std::map<TrackId, SiteId> parents;
  for (const auto& [track, weight] : sites_.at(site).weights) parents[track] = SiteId::kNone;
  for (const auto& [copy, sender] : senders_) {
    if (copy.receiver == site) parents[copy.track] = sender;
  }
  PlanOutput output;
  for (const auto& [track, parent] : parents) output.parents.push_back({track, parent});
  return output;
}

void Planner::load_inputs(const std::map<SiteId, PlanInput>& inputs) {
  sites_.clear();
  rates_.clear();
  for (const auto& [id, input] : inputs) {
    Site& site = sites_[id] = {input.uplink_capacity, input.downlink_capacity};
    for (const PlanLink& link : input.links) {
      if (inputs.contains(link.receiver)) site.links[link.receiver] = {link.capacity, link.delay};
    }
    for (const PlanDemand& demand : input.demands) {
      site.weights[demand.track] = get_density(demand.weight, demand.rate);
      rates_[demand.track] = demand.rate;
    }
  }
  std::erase_if(senders_, [&](const auto& entry) {
    return !sites_.contains(entry.second) || !sites_.at(entry.second).links.contains(entry.first.receiver);
  });
  for (const auto& [copy, sender] : senders_) count_copy(copy, sender, 1);
}

// Removes the copies that nobody needs, that are cut off or late, or that exceed a capacity, lowest weight first.
void Planner::remove_infeasible_copies() {
  while (true) {
    std::optional<std::pair<std::pair<bool, float>, Copy>> worst;
    for (const auto& [copy, sender_id] : senders_) {
      const Site& sender = sites_.at(sender_id);
      const bool is_excess = sender.spare_uplink_rate < BitRate() ||
                             sender.links.at(copy.receiver).spare_rate < BitRate() ||
                             sites_.at(copy.receiver).spare_downlink_rate < BitRate();
      const bool is_useless =
          (get_weight(copy) == 0 && is_leaf(copy)) || get_arrival_delay(copy).value_or(deadline_) >= deadline_;
      if (!is_excess && !is_useless) continue;
      const std::pair entry(std::pair(!is_useless && !is_leaf(copy), is_useless ? 0 : get_weight(copy)), copy);
      worst = std::min(worst.value_or(entry), entry);
    }
    if (!worst) return;
    remove_copy(worst->second);
  }
}

// Returns the copy that it displaced at the sender.
std::optional<Planner::Copy> Planner::place_copy(const Copy& copy, bool may_move_leaves) {
  const float weight = get_weight(copy);
  std::optional<Copy> released;
  if (sites_.at(copy.receiver).spare_downlink_rate < get_rate(copy)) {
    for (const auto& [held, sender] : senders_) {
      const float limit = released ? get_weight(*released) : weight / (1 + kHoldBonus);
      if (held.receiver == copy.receiver && get_weight(held) < limit && is_leaf(held)) released = held;
    }
    if (!released) return std::nullopt;
  }
  const std::optional<Slot> slot = find_holder_slot(copy, may_move_leaves);
  if (!slot || slot->price * (1 + kHoldBonus) >= weight) {
    if (!released) place_through_transit(copy);
    return std::nullopt;
  }
  if (slot->displaced) remove_copy(*slot->displaced);
  if (released && released != slot->displaced) remove_copy(*released);
  add_copy(copy, slot->sender);
  return slot->displaced;
}

void Planner::place_through_transit(const Copy& copy) {
  for (const auto& [id, site] : sites_) {
    const Copy transit_copy{copy.track, id};
    if (id == copy.receiver || id == copy.track.site || senders_.contains(transit_copy) ||
        site.spare_downlink_rate < get_rate(copy))
      continue;
    const std::optional<Slot> first_slot = find_holder_slot(transit_copy, false);
    if (!first_slot || first_slot->displaced) continue;
    add_copy(transit_copy, first_slot->sender);
    if (const std::optional<Slot> slot = find_slot(id, copy, false); slot && !slot->displaced) {
      add_copy(copy, id);
      return;
    }
    remove_copy(transit_copy);
  }
}

// The cheapest slot at a holder other than the copy's present sender.
std::optional<Planner::Slot> Planner::find_holder_slot(const Copy& copy, bool may_move_leaves) const {
  const auto present = senders_.find(copy);
  std::optional<Slot> best;
  const auto try_holder = [&](SiteId holder) {
    if (holder == copy.receiver || (present != senders_.end() && present->second == holder)) return;
    const std::optional<Slot> slot = find_slot(holder, copy, may_move_leaves);
    if (slot && (!best || slot->cost < best->cost)) best = slot;
  };
  if (sites_.contains(copy.track.site)) try_holder(copy.track.site);
  for (auto held = senders_.lower_bound({copy.track}); held != senders_.end() && held->first.track == copy.track;
       ++held) {
    try_holder(held->first.receiver);
  }
  return best;
}

std::optional<Planner::Slot> Planner::find_slot(SiteId sender_id, const Copy& copy, bool may_move_leaves) const {
  const Site& sender = sites_.at(sender_id);
  const auto link = sender.links.find(copy.receiver);
  const std::optional<Duration> sender_delay = get_arrival_delay({copy.track, sender_id});
  if (link == sender.links.end() || !sender_delay || *sender_delay + link->second.delay >= deadline_)
    return std::nullopt;
  Slot slot{.sender = sender_id};
  if (sender.spare_uplink_rate < get_rate(copy) || link->second.spare_rate < get_rate(copy)) {
    for (const Copy& sent : sender.sent_copies) {
      if (sent.track == copy.track || (link->second.spare_rate < get_rate(copy) && sent.receiver != copy.receiver) ||
          !is_leaf(sent))
        continue;
      const BitRate freed_link_rate = sent.receiver == copy.receiver ? get_rate(sent) : BitRate();
      if (std::min(sender.spare_uplink_rate + get_rate(sent), link->second.spare_rate + freed_link_rate) <
          get_rate(copy))
        continue;
      float price = get_weight(sent);
      const std::optional<Slot> other_slot = may_move_leaves ? find_holder_slot(sent, false) : std::nullopt;
      if (other_slot) price = std::min(price, other_slot->price + (kHoldBonus * price));
      if (!slot.displaced || price < slot.price) std::tie(slot.displaced, slot.price) = std::pair(sent, price);
    }
    if (!slot.displaced) return std::nullopt;
  }
  slot.cost = (slot.price * static_cast<float>(get_rate(copy).to_mbps())) +
              (kLatencyCostPerSecond * static_cast<float>(to_seconds(*sender_delay + link->second.delay)));
  return slot;
}

// nullopt if the copy is cut off from the source.
std::optional<Duration> Planner::get_arrival_delay(const Copy& copy) const {
  Duration delay{};
  for (SiteId site = copy.receiver; site != copy.track.site;) {
    const auto sender = senders_.find({copy.track, site});
    if (sender == senders_.end()) return std::nullopt;
    delay += sites_.at(sender->second).links.at(site).delay;
    site = sender->second;
  }
  return delay;
}

float Planner::get_weight(const Copy& copy) const {
  const std::map<TrackId, float>& weights = sites_.at(copy.receiver).weights;
  const auto weight = weights.find(copy.track);
  return weight == weights.end() ? 0 : weight->second;
}

BitRate Planner::get_rate(const Copy& copy) const {
  const auto rate = rates_.find(copy.track);
  return rate == rates_.end() ? BitRate() : rate->second;
}

bool Planner::is_leaf(const Copy& copy) const {
  return std::ranges::count(sites_.at(copy.receiver).sent_copies, copy.track, &Copy::track) == 0;
}

void Planner::add_copy(const Copy& copy, SiteId sender) {
  senders_[copy] = sender;
  count_copy(copy, sender, 1);
}

void Planner::remove_copy(const Copy& copy) {
  const auto entry = senders_.extract(copy);
  count_copy(entry.key(), entry.mapped(), -1);
}

void Planner::count_copy(const Copy& copy, SiteId sender_id, int count) {
  Site& sender = sites_.at(sender_id);
  sender.spare_uplink_rate -= get_rate(copy) * count;
  sender.links.at(copy.receiver).spare_rate -= get_rate(copy) * count;
  sites_.at(copy.receiver).spare_downlink_rate -= get_rate(copy) * count;
  if (count > 0) {
    sender.sent_copies.push_back(copy);
  } else {
    std::erase(sender.sent_copies, copy);
  }
}

}  // namespace viewcast
