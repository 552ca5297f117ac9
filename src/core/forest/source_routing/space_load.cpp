#include "core/forest/source_routing/space_load.h"

#include <algorithm>
#include <bitset>
#include <utility>

#include "core/forest/forest_types.h"

namespace viewcast {
namespace {

// Each site has an uplink, a downlink, and a link to each site.
constexpr size_t kMaxQueueCount = size_t{kMaxRoutedSiteCount} * (kMaxRoutedSiteCount + 2);
// Copies are indivisible, so a price is the mean over about one copy's share of the capacity.
constexpr float kPriceStepShare = 0.08F;

}  // namespace

void SpaceLoad::reset_network(std::vector<SiteNetwork> sites) {
  sites_ = std::move(sites);
  queues_.resize(sites_.size() * (sites_.size() + 2));
  auto queue = queues_.begin();
  const auto reset_next_queue = [&](const QueueCapacity& capacity, QueueDiscipline discipline) {
    queue->copies.clear();
    *queue = {capacity, discipline, std::move(queue->copies)};
    ++queue;
  };
  edge_copies_.clear();
  mean_uplink_price_ = 0;
  visited_copy_count_ = 0;
  for (const SiteNetwork& site : sites_) {
    mean_uplink_price_ += site.uplink_price / static_cast<float>(sites_.size());
    reset_next_queue(site.uplink, QueueDiscipline::kEarliestDeadline);
    reset_next_queue(site.downlink, QueueDiscipline::kFifo);
    for (const QueueCapacity& link : std::span(site.links).first(sites_.size()))
      reset_next_queue(link, QueueDiscipline::kEarliestDeadline);
  }
}

size_t SpaceLoad::get_queue_index(const RoutedCopy& copy, QueueKind kind) const {
  const size_t stride = sites_.size() + 2;
  if (kind == QueueKind::kDownlink) return (copy.receiver * stride) + 1;
  return (copy.sender * stride) + (kind == QueueKind::kUplink ? 0 : 2 + copy.receiver);
}

// Visits each queue that one of the copies crosses, once.
void SpaceLoad::for_each_queue(std::span<const RoutedCopy> removed, std::span<const RoutedCopy> added,
                               const auto& visit) const {
  std::bitset<kMaxQueueCount> visited;
  for (const std::span copies : {added, removed}) {
    for (const RoutedCopy& copy : copies) {
      for (const QueueKind kind : kQueueKinds) {
        const size_t queue_index = get_queue_index(copy, kind);
        if (!visited[queue_index]) visit(queue_index, kind);
        visited[queue_index] = true;
      }
    }
  }
}

void SpaceLoad::insert_copy(const RoutedCopy& copy) {
  for (const QueueKind kind : kQueueKinds) {
    std::vector<RoutedCopy>& copies = queues_[get_queue_index(copy, kind)].copies;
    copies.insert(std::ranges::upper_bound(copies, copy.slack_ms, {}, &RoutedCopy::slack_ms), copy);
  }
}

void SpaceLoad::add_copies(std::span<const RoutedCopy> copies) {
  std::vector<RoutedCopy> viewer_copies;
  for (const RoutedCopy& copy : copies) (copy.value < kMaxEdgeValue ? edge_copies_ : viewer_copies).push_back(copy);
  insert_copies(viewer_copies);
}

void SpaceLoad::add_edge_copies() {
  insert_copies(std::exchange(edge_copies_, {}));
}

void SpaceLoad::insert_copies(std::span<const RoutedCopy> copies) {
  for (const RoutedCopy& copy : copies) insert_copy(copy);
  for_each_queue({}, copies, [&](size_t queue_index, QueueKind kind) {
    queues_[queue_index].lost_value = estimate_loss_after(queue_index, kind, {}, {});
  });
}

void SpaceLoad::replace_copies(std::span<const RoutedCopy> removed, std::span<const RoutedCopy> added) {
  for_each_queue(removed, added, [&](size_t queue_index, QueueKind kind) {
    queues_[queue_index].lost_value = estimate_loss_after(queue_index, kind, removed, added);
  });
  for (const RoutedCopy& copy : removed) {
    for (const QueueKind kind : kQueueKinds) std::erase(queues_[get_queue_index(copy, kind)].copies, copy);
  }
  for (const RoutedCopy& copy : added) insert_copy(copy);
}

float SpaceLoad::estimate_loss_after(size_t queue_index, QueueKind kind, std::span<const RoutedCopy> removed,
                                     std::span<const RoutedCopy> added) const {
  const Queue& queue = queues_[queue_index];
  std::bitset<kMaxRoutedSiteCount> removed_receivers;
  for (const RoutedCopy& copy : removed) removed_receivers[copy.receiver] = true;
  order_.clear();
  for (const RoutedCopy& copy : queue.copies) {
    if (removed.empty() || copy.track_index != removed[0].track_index || copy.source != removed[0].source ||
        !removed_receivers[copy.receiver])
      order_.push_back(&copy);
  }
  for (const RoutedCopy& copy : added) {
    if (get_queue_index(copy, kind) == queue_index)
      order_.insert(std::ranges::upper_bound(order_, copy.slack_ms, {}, &RoutedCopy::slack_ms), &copy);
  }
  visited_copy_count_ += order_.size();
  return estimate_lost_value(queue.capacity, queue.discipline, order_);
}

// Only a queue from which a copy is removed can lose less value, and it can save no more than it loses now.
std::optional<float> SpaceLoad::estimate_replacement_cost(std::span<const RoutedCopy> removed,
                                                          std::span<const RoutedCopy> added, float max_cost) const {
  float min_cost = 0;
  std::bitset<kMaxQueueCount> has_removal;
  for_each_queue(removed, {}, [&](size_t queue_index, QueueKind /*kind*/) {
    min_cost -= queues_[queue_index].lost_value;
    has_removal[queue_index] = true;
  });
  for_each_queue(removed, added, [&](size_t queue_index, QueueKind kind) {
    if (min_cost >= max_cost) return;
    min_cost += estimate_loss_after(queue_index, kind, removed, added) -
                (has_removal[queue_index] ? 0 : queues_[queue_index].lost_value);
  });
  return min_cost < max_cost ? std::optional(min_cost) : std::nullopt;
}

float SpaceLoad::estimate_queue_cost(const RoutedCopy& copy, QueueKind kind) const {
  const size_t queue_index = get_queue_index(copy, kind);
  return estimate_loss_after(queue_index, kind, {}, {&copy, 1}) - queues_[queue_index].lost_value +
         (kind == QueueKind::kUplink ? sites_[copy.sender].uplink_price * copy.rate : 0);
}

float SpaceLoad::get_spare_rate(SiteIndex sender, SiteIndex receiver, QueueKind kind) const {
  const Queue& queue = queues_[get_queue_index({.sender = sender, .receiver = receiver}, kind)];
  float rate = queue.capacity.rate - queue.capacity.reserved_rate;
  for (const RoutedCopy& copy : queue.copies) rate -= copy.rate;
  return rate;
}

float SpaceLoad::sum_link_rates(SiteIndex sender, SiteIndex receiver, float min_value) const {
  float rate = 0;
  for (const RoutedCopy& copy :
       queues_[get_queue_index({.sender = sender, .receiver = receiver}, QueueKind::kLink)].copies)
    rate += copy.value >= min_value ? copy.rate : 0;
  return rate;
}

float SpaceLoad::estimate_price(SiteIndex sender, SiteIndex receiver, QueueKind kind) const {
  const Queue& queue = queues_[get_queue_index({.sender = sender, .receiver = receiver}, kind)];
  const float step_rate = queue.capacity.rate * kPriceStepShare;
  if (step_rate <= 0) return 0;
  order_.clear();
  for (const RoutedCopy& copy : queue.copies) order_.push_back(&copy);
  const QueueCapacity capacity{queue.capacity.rate, queue.capacity.reserved_rate + step_rate};
  return std::max(estimate_lost_value(capacity, queue.discipline, order_) - queue.lost_value, 0.F) / step_rate;
}

}  // namespace viewcast
