#include "core/forest/audience/audience_policy.h"

#include <ranges>
#include <utility>

#include "core/forest/demand.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kCountInterval = 50ms;
constexpr Duration kPlanInterval = 250ms;  // Also between the reports to a source that has a plan.
constexpr Duration kReportInterval = 500ms;
// Reports start above this audience, and end below one neighbourhood, within which adverts show every holder.
constexpr size_t kMinReportingAudienceSize = kPreferredNeighborCount * 3 / 2;
// The share of a subtree's value that another parent than the planned one is taken to lose.
constexpr float kDeviationShare = 0.5F;
constexpr float kReservedPriceFactor = 3;

// Every site that requests one of this site's tracks, from any parent, also requests its catalog.
size_t count_audience(const SiteState& site) {
  return std::ranges::count_if(std::views::values(site.neighbors), [&](const Neighbor& neighbor) {
    return std::ranges::count(neighbor.requested_catalogs, site.config.site) > 0;
  });
}

// The uplink that the site needs for one copy of each own track that is worth several relayed copies.
BitRate sum_reserved_rate(const SiteState& site) {
  BitRate rate;
  for (auto entry = site.nodes.lower_bound({site.config.site});
       entry != site.nodes.end() && site.is_source(entry->second); ++entry) {
    const TreeNode& node = entry->second;
    if (node.demand.value > kReservedPriceFactor * site.market_price * node.get_rate_mbps())
      rate += node.descriptor.rate;
  }
  return rate;
}

}  // namespace

std::vector<TrackId> AudiencePolicy::list_planned_tracks() const {
  std::vector<TrackId> tracks;
  for (const auto& [id, source] : sources_) {
    for (const Placement& placement : source.placements) {
      if (placement.descendant_value != CoarseNumber()) tracks.push_back(placement.track.get_id(id));
    }
  }
  return tracks;
}

void AudiencePolicy::adjust_demand(TreeNode& node) {
  node.search.planned_parent.reset();
  const auto source = sources_.find(node.track.site);
  if (source == sources_.end()) return;
  const std::vector<Placement>& placements = source->second.placements;
  const auto placement =
      std::ranges::find(placements, SourceTrack{node.track.camera_index, node.track.layer}, &Placement::track);
  if (placement == placements.end()) return;

  const float descendant_value = placement->descendant_value.get_value();
  float local_value = 0;
  for (const Consumer& consumer : node.local_consumers) local_value += consumer.value;
  if (descendant_value > 0) {
    const Duration subtree_delay = 1ms * std::max(placement->subtree_delay_ms - placement->delay_ms, 0);
    add_expected_consumer(site_, node,
                          {.value = std::max(local_value + descendant_value - node.surplus, 0.F),
                           .deadline_delay = site_.get_arrival_limit(site_.config.deadline) - subtree_delay});
  }
  const Duration parent_delay = node.descriptor.publish_delay + (1ms * placement->parent_delay_ms);
  const uint32_t parent_level = kLevelStep * std::max(placement->depth - 1, 0);
  node.search.planned_parent = {.site = placement->parent,
                                .position = {parent_level, parent_delay, parent_delay},
                                .deviation_cost = (descendant_value + local_value) * kDeviationShare};
}

void AudiencePolicy::exchange_state(TimePoint now) {
  std::erase_if(sources_, [this](const auto& entry) { return !site_.neighbors.contains(entry.first); });
  for (auto& [id, source] : sources_) send_report(now, id, source);
  if (now >= next_count_time_) detect_surge(now);
  if (now >= next_plan_time_) update_planner(now);
}

// In a surge, reports are requested at once, and the plan is made as soon as all have arrived.
void AudiencePolicy::detect_surge(TimePoint now) {
  next_count_time_ = now + kCountInterval;
  // The catalog also lists cameras that are connected and have sent no frame yet. Those have no rate.
  const bool is_publishing = site_.catalog.get_max_track_rate(site_.config.site) > BitRate();
  surge_.record_audience(now, count_audience(site_), is_publishing);
  if (!surge_.is_surging(now)) return;
  const auto has_reported = [this](SiteId id) { return reports_.contains(id) || planner_->has_member(id); };
  if (!planner_) {
    next_plan_time_ = now;
  } else if (now < first_plan_time_ && std::ranges::all_of(std::views::keys(site_.neighbors), has_reported)) {
    first_plan_time_ = now;
    next_plan_time_ = now;
  }
}

void AudiencePolicy::update_planner(TimePoint now) {
  next_plan_time_ = now + kPlanInterval;
  const size_t audience_size = count_audience(site_);
  // Under a plan no request stands at the source, so a successor recognizes its predecessor's plan by the reports.
  const bool is_popular = surge_.is_surging(now)
                              ? audience_size > kPreferredNeighborCount
                              : audience_size > kMinReportingAudienceSize && site_.uplink.get_price() > 0;
  if (!planner_ && (is_popular || std::min(audience_size, reports_.size()) > kPreferredNeighborCount)) {
    planner_.emplace(site_);
    first_plan_time_ = now + kReportInterval;
  } else if (audience_size < kPreferredNeighborCount) {
    planner_.reset();
  }
  std::erase_if(reports_, [this](const auto& entry) { return !site_.neighbors.contains(entry.first); });
  if (planner_) {
    for (auto& [id, report] : std::exchange(reports_, {})) planner_->set_report(id, std::move(report));
  }
  if (planner_ && now >= first_plan_time_ && planner_->extend_trees(surge_.is_surging(now))) {
    next_plan_time_ = now;  // The next update continues, so that none takes long.
    return;
  }
  // A new gateway withdraws its predecessor's plan only once it knows its audience.
  first_plan_time_ = std::min(first_plan_time_, now + (2 * kReportInterval));
  if (planner_ || now >= first_plan_time_) send_plans(now);
}

void AudiencePolicy::send_plans(TimePoint now) {
  std::erase_if(sent_plans_, [this](const auto& entry) { return !site_.neighbors.contains(entry.first); });
  for (const SiteId id : std::views::keys(site_.neighbors)) {
    if (!planner_ && !sent_plans_.contains(id)) continue;
    AudiencePlan plan{.requests_report = planner_.has_value()};
    if (planner_ && now >= first_plan_time_) plan.placements = planner_->list_placements(id);
    const ByteVector message = encode_message(plan);
    if (std::exchange(sent_plans_[id], message) != message)
      listener_.send_state(now, id, Topic::kAudiencePlan, message, false);
  }
  if (!planner_) sent_plans_.clear();
}

void AudiencePolicy::send_report(TimePoint now, SiteId id, Source& source) {
  if (now < source.next_report_time) return;
  source.next_report_time = now + (source.placements.empty() ? kReportInterval : kPlanInterval);
  const ByteVector report = encode_message(make_report(id, source));
  if (std::exchange(source.sent_report, report) != report)
    listener_.send_state(now, id, Topic::kAudienceReport, report, false);
}

AudienceReport AudiencePolicy::make_report(SiteId id, const Source& source) const {
  AudienceReport report;
  double wire_overhead = 1;
  for (const SiteId nearby : site_.preferred_neighbors) {
    const NeighborPath& path = site_.neighbors.at(nearby).path;
    const Duration delay = std::min(path.one_way_delay, kMaxTrackDelay) / kDelayResolution * kDelayResolution;
    report.nearby_sites.push_back({nearby, static_cast<uint16_t>(delay / 1ms)});
    wire_overhead = std::max(wire_overhead, path.wire_overhead);
  }
  std::ranges::sort(report.nearby_sites, {}, &NearbySite::site);
  report.uplink_mbps = CoarseNumber(((site_.uplink_capacity / wire_overhead) - sum_reserved_rate(site_)).to_mbps());
  for (auto node = site_.nodes.lower_bound({id}); node != site_.nodes.end() && node->first.site == id; ++node) {
    const float value = node->second.get_local_value();
    if (value > 0 && report.values.size() < kMaxAudienceTrackCount)
      report.values.push_back({{node->first.camera_index, node->first.layer}, CoarseNumber(value)});
  }
  if (source.is_new_gateway) report.placements = source.placements;
  return report;
}

bool AudiencePolicy::receive_message(SiteId sender, Topic topic, ByteSpan message) {
  const auto are_valid_placements = [](const std::vector<Placement>& placements) {
    return placements.size() <= kMaxAudienceTrackCount &&
           std::ranges::all_of(placements, [](const Placement& each) { return each.track.layer < kMaxLayerCount; });
  };
  if (topic == Topic::kAudiencePlan) {
    std::optional plan = decode_message<AudiencePlan>(message);
    if (!plan || (plan->placements && !are_valid_placements(*plan->placements))) return false;
    Source& source = sources_[sender];
    if (plan->placements) {
      source.placements = std::move(*plan->placements);
      source.is_new_gateway = false;
    }
    if (!plan->requests_report) sources_.erase(sender);
  } else if (topic == Topic::kAudienceReport) {
    std::optional report = decode_message<AudienceReport>(message);
    if (!report || !are_valid_placements(report->placements) || report->values.size() > kMaxAudienceTrackCount ||
        report->nearby_sites.size() > kMaxAdvertReceiverCount)
      return false;
    reports_[sender] = std::move(*report);
    sent_plans_.try_emplace(sender);
  }
  return true;
}

void AudiencePolicy::reset_neighbor(SiteId neighbor) {
  if (const auto plan = sent_plans_.find(neighbor); plan != sent_plans_.end()) plan->second.clear();
  if (const auto source = sources_.find(neighbor); source != sources_.end())
    source->second = {.placements = std::move(source->second.placements), .is_new_gateway = true};
}

}  // namespace viewcast
