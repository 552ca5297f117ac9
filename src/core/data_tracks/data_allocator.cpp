#include "core/data_tracks/data_allocator.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace viewcast {
namespace {

// Longer than a join through another parent takes: a round trip to the source, and a retransmission.
constexpr Duration kLingerTime = 1s;
// Per hop, so that a route of four hops delivers 99.9%.
constexpr double kMaxResidualLossRatio = 0.00025;

// What a neighbour asks of one edge.
struct Demand {
  DataAllocator::Edge* edge = nullptr;
  const DataNeighbor* neighbor = nullptr;
  const DataTrackId* track = nullptr;
  bool is_reserved = false;  // As the first subscription of a local track.
};

std::pair<bool, BitRate> make_sort_key(bool is_reserved, bool has_rate_limit, BitRate wire_rate) {
  return {!is_reserved, has_rate_limit ? wire_rate : BitRate()};
}

// On an otherwise idle link the copies are consecutive packets, so a burst that takes one may take the next.
int choose_copy_count(const DataNeighbor& neighbor) {
  const double repeat_probability =
      std::max(neighbor.loss_ratio, 1 - (1 / std::max(1.0, neighbor.mean_loss_burst_length)));
  int copy_count = 1;
  for (double residual = neighbor.loss_ratio; residual > kMaxResidualLossRatio && copy_count < kMaxDataCopyCount;
       ++copy_count) {
    residual *= repeat_probability;
  }
  return copy_count;
}

}  // namespace

void DataAllocator::allocate_copies(TimePoint now, BitRate reserved_rate, const DataRouter::Selections& selections,
                                    std::span<const DataNeighbor> neighbors) {
  const auto list_demands = [&](std::vector<DataTrackId> DataSubscriptions::* tracks) {
    std::vector<Demand> demands;
    for (const DataNeighbor& neighbor : neighbors) {
      if (neighbor.subscriptions == nullptr) continue;
      for (const DataTrackId& track : neighbor.subscriptions->*tracks) {
        if (!selections.contains(track)) continue;
        demands.push_back({.edge = &edges_[track][neighbor.site], .neighbor = &neighbor, .track = &track});
        demands.back().edge->wire_rate = selections.at(track).route.descriptor.get_allocated_rate();
      }
    }
    return demands;
  };
  BitRate remaining_rate = reserved_rate;
  std::map<SiteId, BitRate> link_rates;
  for (const DataNeighbor& neighbor : neighbors) {
    if (neighbor.rate_limit) link_rates[neighbor.site] = *neighbor.rate_limit;
  }
  const auto raise_copy_count = [&](Edge& edge, SiteId child, int copy_count) {
    const BitRate rate = edge.wire_rate * std::max(0, copy_count - edge.copy_count);
    if (rate > remaining_rate) return false;
    if (const auto link = link_rates.find(child); link != link_rates.end()) {
      if (rate > link->second) return false;
      link->second -= rate;
    }
    remaining_rate -= rate;
    edge.copy_count = std::max(edge.copy_count, copy_count);
    return true;
  };

  std::vector<Demand> demands = list_demands(&DataSubscriptions::tracks);
  std::ranges::stable_partition(demands, [](const Demand& demand) { return demand.edge->is_admitted; });
  unsubscribed_local_tracks_.clear();
  for (const auto& [track, selection] : selections) {
    if (selection.parent == SiteId::kNone) unsubscribed_local_tracks_.insert(track);
  }
  for (Demand& demand : demands) demand.is_reserved = unsubscribed_local_tracks_.erase(*demand.track) > 0;
  const auto get_sort_key = [](const Demand& demand) {
    return make_sort_key(demand.is_reserved, demand.neighbor->rate_limit.has_value(), demand.edge->wire_rate);
  };
  std::ranges::stable_sort(demands, {}, get_sort_key);
  admissions_.clear();
  auto all_edges = edges_ | std::views::values | std::views::join | std::views::values;
  for (Edge& edge : all_edges) edge = {.admission_time = edge.admission_time, .wire_rate = edge.wire_rate};
  unreserved_rate_ = remaining_rate;
  for (const Demand& demand : demands) {
    demand.edge->is_admitted = raise_copy_count(*demand.edge, demand.neighbor->site, kMinDataCopyCount);
    if (demand.edge->is_admitted) {
      demand.edge->admission_time = now;
      admissions_.push_back({demand.neighbor->site, demand.edge->wire_rate * kMinDataCopyCount, get_sort_key(demand)});
    }
    if (demand.is_reserved) unreserved_rate_ = remaining_rate;
  }
  unadmitted_rate_ = remaining_rate;
  unadmitted_link_rates_ = link_rates;
  for (auto& [child, edge] : edges_ | std::views::values | std::views::join) {
    if (now < edge.admission_time + kLingerTime) raise_copy_count(edge, child, kMinDataCopyCount);
  }
  for (const Demand& demand : demands) {
    if (demand.edge->is_admitted)
      raise_copy_count(*demand.edge, demand.neighbor->site, choose_copy_count(*demand.neighbor));
  }
  for (const Demand& demand : list_demands(&DataSubscriptions::backup_tracks))
    raise_copy_count(*demand.edge, demand.neighbor->site, 1);
  idle_rate_ = remaining_rate;
  total_copy_count_ = 0;
  site_rates_.clear();
  for (const auto& [child, edge] : edges_ | std::views::values | std::views::join) {
    total_copy_count_ += edge.copy_count;
    site_rates_[child] += edge.wire_rate * edge.copy_count;
  }

  for (Edges& edges : std::views::values(edges_)) {
    std::erase_if(edges, [](const auto& entry) { return entry.second.copy_count == 0; });
  }
  std::erase_if(edges_, [](const auto& entry) { return entry.second.empty(); });
}

void DataAllocator::allocate_viewer_copies(std::vector<ViewerRequest> requests) {
  std::ranges::stable_partition(requests, [this](const ViewerRequest& request) {
    return !request.is_refused_by_sibling && get_viewer_copy_counts(request.track).contains(request.viewer);
  });
  viewer_copy_counts_.clear();
  viewer_rates_.clear();
  BitRate remaining_rate = idle_rate_;
  for (int copy_count = 1; copy_count <= kMaxDataCopyCount; ++copy_count) {
    for (const ViewerRequest& request : requests) {
      if (copy_count > request.max_copy_count || request.wire_rate > remaining_rate) continue;
      remaining_rate -= request.wire_rate;
      viewer_copy_counts_[request.track][request.viewer] = copy_count;
      viewer_rates_[request.viewer] += request.wire_rate;
      ++total_copy_count_;
    }
  }
}

const DataAllocator::ViewerCopyCounts& DataAllocator::get_viewer_copy_counts(const DataTrackId& track) const {
  static const ViewerCopyCounts kNoCopies;
  const auto entry = viewer_copy_counts_.find(track);
  return entry == viewer_copy_counts_.end() ? kNoCopies : entry->second;
}

BitRate DataAllocator::get_site_rate(SiteId child) const {
  const auto entry = site_rates_.find(child);
  return entry == site_rates_.end() ? BitRate() : entry->second;
}

const DataAllocator::Edges& DataAllocator::get_edges(const DataTrackId& track) const {
  static const Edges kNoEdges;
  const auto entry = edges_.find(track);
  return entry == edges_.end() ? kNoEdges : entry->second;
}

bool DataAllocator::can_admit(const DataTrackId& track, BitRate wire_rate, SiteId child) const {
  const BitRate rate = wire_rate * kMinDataCopyCount;
  const bool is_reserved = unsubscribed_local_tracks_.contains(track);
  BitRate free_rate = is_reserved ? unreserved_rate_ : unadmitted_rate_;
  if (const auto link = unadmitted_link_rates_.find(child); link != unadmitted_link_rates_.end()) {
    BitRate free_uplink_rate = unadmitted_rate_;
    BitRate free_link_rate = link->second;
    for (const Admission& admission : admissions_) {
      if (admission.sort_key <= make_sort_key(is_reserved, /*has_rate_limit=*/true, wire_rate)) continue;
      free_uplink_rate += admission.rate;
      if (admission.child == child) free_link_rate += admission.rate;
    }
    free_rate = std::min(free_uplink_rate, free_link_rate);
  }
  if (rate <= free_rate) return true;
  const Edges& edges = get_edges(track);
  return edges.contains(child) && edges.at(child).is_admitted;
}

}  // namespace viewcast
