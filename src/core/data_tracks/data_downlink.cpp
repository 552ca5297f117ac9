#include "core/data_tracks/data_downlink.h"

#include "core/data_tracks/data_allocator.h"

namespace viewcast {
namespace {

// For kMinDataCopyCount copies. The rest holds the backup route's copy, or those that a lossy link adds.
constexpr double kDownlinkShare = 0.5;
// Longer than the interval of idle reports and a takeover together.
constexpr Duration kSiblingTrackTimeout = 3s;
// From the return of the first subscriber after a restart, until the links have opened and all routes are known.
constexpr Duration kRecoveryTime = 10s;

}  // namespace

void DataDownlink::record_sibling_packet(TimePoint now, const DataTrackId& track) {
  if (sibling_packet_times_.size() < kMaxDataTrackCount || sibling_packet_times_.contains(track))
    sibling_packet_times_[track] = now;
}

void DataDownlink::record_initial_request(TimePoint now, const DataTrackId& track, bool was_refused) {
  recovery_end_time_ = std::min(recovery_end_time_, now + kRecoveryTime);
  if (initial_refusals_.size() < kMaxDataTrackCount || initial_refusals_.contains(track))
    initial_refusals_.try_emplace(track, true).first->second &= was_refused;
}

void DataDownlink::admit_tracks(TimePoint now, BitRate capacity, std::optional<BitRate> rate_limit,
                                const DataRouter::Selections& selections,
                                const std::function<Demand(const DataTrackId&)>& get_demand) {
  std::erase_if(sibling_packet_times_, [now](const auto& entry) { return now > entry.second + kSiblingTrackTimeout; });
  if (now >= recovery_end_time_) initial_refusals_.clear();
  std::set<std::tuple<Demand, BitRate, bool, bool, bool, DataTrackId>> requests;
  for (const auto& [track, selection] : selections) {
    if (selection.parent == SiteId::kNone || selection.route.state != DataTrackState::kAvailable) continue;
    const Demand demand = get_demand(track);
    if (demand == Demand::kNone) continue;
    // Under rate_limit, the smallest tracks come first, so that its changes interrupt only the largest.
    const BitRate sort_rate = rate_limit ? selection.route.descriptor.get_allocated_rate() : BitRate();
    const bool was_refused = initial_refusals_.contains(track) && initial_refusals_.at(track);
    requests.emplace(demand, sort_rate, !sibling_packet_times_.contains(track), was_refused, !is_admitted(track),
                     track);
  }
  tracks_.clear();
  free_rate_ = std::min(capacity * kDownlinkShare, rate_limit.value_or(capacity));
  for (const auto& [demand, sort_rate, is_new_to_sibling, was_refused, is_new, track] : requests) {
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
