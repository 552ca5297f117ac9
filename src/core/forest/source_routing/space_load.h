// The queues of a small space, the copies that cross each, and the value that they are expected to lose.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/forest/source_routing/queue_model.h"

namespace viewcast {

template <typename Value>
using PerSite = std::array<Value, kMaxRoutedSiteCount>;

struct SiteNetwork {
  QueueCapacity uplink;
  QueueCapacity downlink;
  PerSite<QueueCapacity> links{};  // By receiver.
  PerSite<float> delays_ms{};
  PerSite<float> loss_ratios{};
  float uplink_price = 0;  // The value per rate that refused requests would gain from the uplink.
};

enum class QueueKind : uint8_t { kUplink, kLink, kDownlink };
inline constexpr std::array kQueueKinds{QueueKind::kUplink, QueueKind::kLink, QueueKind::kDownlink};

class SpaceLoad {
 public:
  // Removes every copy. `sites` has at most kMaxRoutedSiteCount entries.
  void reset_network(std::vector<SiteNetwork> sites);
  // Those that serve only edges count only from add_edge_copies on.
  void add_copies(std::span<const RoutedCopy> copies);
  void add_edge_copies();
  // `removed` are copies that were added before. Both spans belong to one track.
  void replace_copies(std::span<const RoutedCopy> removed, std::span<const RoutedCopy> added);
  // By how much replace_copies would raise the lost value. nullopt as soon as that is known to reach max_cost.
  [[nodiscard]] std::optional<float> estimate_replacement_cost(std::span<const RoutedCopy> removed,
                                                               std::span<const RoutedCopy> added, float max_cost) const;
  // By how much `copy` alone would raise the lost value of one of its queues.
  [[nodiscard]] float estimate_queue_cost(const RoutedCopy& copy, QueueKind kind) const;
  // The value lost for each further byte per millisecond that is reserved in a queue between the two sites.
  [[nodiscard]] float estimate_price(SiteIndex sender, SiteIndex receiver, QueueKind kind) const;

  // The capacity of a queue between the two sites that no track uses.
  [[nodiscard]] float get_spare_rate(SiteIndex sender, SiteIndex receiver, QueueKind kind) const;
  // Of the copies on one link whose value is at least min_value.
  [[nodiscard]] float sum_link_rates(SiteIndex sender, SiteIndex receiver, float min_value) const;

  // By the estimates since reset_network. Their CPU time is proportional to it.
  [[nodiscard]] size_t get_visited_copy_count() const { return visited_copy_count_; }
  [[nodiscard]] float get_mean_uplink_price() const { return mean_uplink_price_; }
  [[nodiscard]] SiteIndex get_site_count() const { return static_cast<SiteIndex>(sites_.size()); }
  [[nodiscard]] const SiteNetwork& get_site(SiteIndex site) const { return sites_[site]; }
  [[nodiscard]] bool has_link(SiteIndex sender, SiteIndex receiver) const {
    return sites_[sender].links[receiver].rate > 0;
  }

 private:
  struct Queue {
    QueueCapacity capacity;
    QueueDiscipline discipline = QueueDiscipline::kEarliestDeadline;
    std::vector<RoutedCopy> copies;  // By rising slack_ms.
    float lost_value = 0;
  };

  [[nodiscard]] size_t get_queue_index(const RoutedCopy& copy, QueueKind kind) const;
  [[nodiscard]] float estimate_loss_after(size_t queue_index, QueueKind kind, std::span<const RoutedCopy> removed,
                                          std::span<const RoutedCopy> added) const;
  void for_each_queue(std::span<const RoutedCopy> removed, std::span<const RoutedCopy> added, const auto& visit) const;
  void insert_copies(std::span<const RoutedCopy> copies);
  void insert_copy(const RoutedCopy& copy);

  std::vector<SiteNetwork> sites_;
  std::vector<Queue> queues_;
  std::vector<RoutedCopy> edge_copies_;  // Until add_edge_copies.
  float mean_uplink_price_ = 0;
  mutable size_t visited_copy_count_ = 0;
  mutable std::vector<const RoutedCopy*> order_;  // Reused by each estimate.
};

}  // namespace viewcast
