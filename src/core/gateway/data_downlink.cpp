#include "core/gateway/data_downlink.h"

#include "core/gateway/data_allocator.h"

namespace viewcast {
namespace {

// For kMinDataCopyCount copies. The rest holds the backup route's copy, or those that a lossy link adds.
constexpr double kDownlinkShare = 0.5;
// Longer than the interval of idle reports and a takeover together.
constexpr Duration kSiblingTrackTimeout = 3s;

}  // namespace

void DataDownlink::record_sibling_packet(TimePoint now, const DataTrackId& track) {
  if (sibling_packet_times_.size() < kMaxDataTrackCount || sibling_packet_times_.contains(track))
    sibling_packet_times_[track] = now;
}

void DataDownlink::admit_tracks(TimePoint now, BitRate capacity, std::optional<BitRate> rate_limit,
                                const DataRouter::Selections& selections,
                                const std::function<Demand(const DataTrackId&)>& get_demand) {
  std::erase_if(sibling_packet_times_, [now](const auto& entry) { return now > entry.second + kSiblingTrackTimeout; });
  std::set<std::tuple<Demand, BitRate, bool, bool, DataTrackId>> requests;
  for (const auto& [track, selection] : selections) {
    if (selection.parent == SiteId::kNone || selection.route.state != DataTrackState::kAvailable) continue;
    const Demand demand = get_demand(track);
    // Under rate_limit, the smallest tracks come first, so that its changes interrupt only the largest.
    const BitRate sort_rate = rate_limit ? selection.route.descriptor.get_allocated_rate() : BitRate();
    if (demand != Demand::kNone)
      requests.emplace(demand, sort_rate, !sibling_packet_times_.contains(track), !is_admitted(track), track);
  }
  tracks_.clear();
  free_rate_ = std::min(capacity * kDownlinkShare, rate_limit.value_or(capacity));
  for (const auto& [demand, sort_rate, is_new_to_sibling, is_new, track] : requests) {
    const BitRate wire_rate = selections.at(track).route.descriptor.get_allocated_rate();
    if (!can_admit(track, wire_rate)) continue;
    free_rate_ -= wire_rate * kMinDataCopyCount;
    tracks_.insert(track);
  }
}

bool DataDownlink::can_admit(const DataTrackId& track, BitRate wire_rate) const {
  return is_admitted(track) || wire_rate * kMinDataCopyCount <= free_rate_;
}

}  // namespace viewcast
