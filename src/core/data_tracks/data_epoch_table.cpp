#include "core/data_tracks/data_epoch_table.h"

#include <algorithm>
#include <ranges>

#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// Between two updates, the table also holds what the siblings have added.
constexpr size_t kMaxTableSize = 4 * DataEpochTable::kMaxSiteEpochCount;
// A subscriber may still request an epoch that has left the catalog. Without the summary, its start would be unknown.
constexpr Duration kUnlistedRetentionTime = 2 * kDataLogDuration;
// Longer than a publisher stays admitted after its exit.
constexpr Duration kAdmissionTimeout = 3s;

}  // namespace

DataEpochTable::Epoch* DataEpochTable::find_or_add_epoch(const Key& key, TimePoint start_time) {
  if (epochs_.size() >= kMaxTableSize && !epochs_.contains(key)) return nullptr;
  return &epochs_.try_emplace(key, Epoch{.start_time = start_time}).first->second;
}

bool DataEpochTable::awaits_admission(TimePoint now, const Epochs::value_type& entry) const {
  const DataTrackId& track = entry.first.first;
  const TimePoint start_time = entry.second.start_time;
  const auto is_running_predecessor = [start_time](const auto& other) {
    return other.second.is_running && other.second.start_time < start_time;
  };
  return now < start_time + kAdmissionTimeout &&
         std::any_of(epochs_.lower_bound({track, 0}), epochs_.upper_bound({track, UINT32_MAX}), is_running_predecessor);
}

void DataEpochTable::record_packet(TimePoint now, const DataPacket& packet) {
  Epoch* epoch = find_or_add_epoch({packet.track, packet.epoch}, now);
  if (epoch == nullptr) return;
  epoch->summary.add_packet(packet);
  epoch->activity_time = now;
}

bool DataEpochTable::merge_entries(TimePoint now, PeerId sibling, std::span<const DataEpochEntry> entries) {
  const auto is_valid = [this](const DataEpochEntry& entry) {
    return entry.epoch.is_valid() && entry.epoch.descriptor.get_id().site == context_.site &&
           (!entry.end_time || is_valid_clock_value(entry.end_time->time_since_epoch()));
  };
  if (!std::ranges::all_of(entries, is_valid)) return false;
  for (const DataEpochEntry& entry : entries) {
    const auto& [descriptor, last_sequence] = entry.epoch;
    const TimePoint time =
        entry.end_time ? std::min(context_.transport.to_local_time(sibling, *entry.end_time), now) : now;
    Epoch* epoch = find_or_add_epoch({descriptor.get_id(), descriptor.epoch}, time);
    if (epoch == nullptr) continue;
    // Each translation of a time differs slightly, so only an entry with news may move activity_time.
    if (epoch->descriptor && last_sequence <= epoch->summary.get_last_sequence()) continue;
    epoch->descriptor = descriptor;
    epoch->summary.add_hole(last_sequence, entry.last_private_sequence, time);
    epoch->activity_time = std::max(epoch->activity_time, time);
  }
  return true;
}

std::vector<DataEpochEntry> DataEpochTable::list_entries(TimePoint now) const {
  std::vector<DataEpochEntry> entries;
  for (const Epoch& epoch : std::views::values(epochs_)) {
    if (!epoch.descriptor || !epoch.is_listed) continue;
    // The siblings get the packets of an epoch that is not silent, and its entry stays constant.
    if (now < epoch.activity_time + kIdleReportTimeout) {
      entries.push_back({.epoch = {*epoch.descriptor}});
    } else {
      entries.push_back({.epoch = {*epoch.descriptor, epoch.summary.get_last_sequence()},
                         .last_private_sequence = epoch.summary.get_last_private_sequence(),
                         .end_time = epoch.activity_time});
    }
  }
  return entries;
}

std::vector<DataEpochTable::Epochs::iterator> DataEpochTable::remove_old_epochs(TimePoint now) {
  std::vector<Epochs::iterator> candidates;
  for (auto entry = epochs_.begin(); entry != epochs_.end(); ++entry) {
    if (awaits_admission(now, *entry)) {
      entry->second.activity_time = now;  // If it is never admitted, it ends with its predecessor, and follows it.
    } else if (!entry->second.is_running) {
      candidates.push_back(entry);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const auto& entry) {
    return std::pair(entry->second.activity_time, entry->second.start_time);
  });
  std::vector<Epochs::iterator> ended_epochs;
  std::map<DataTrackId, size_t> counts;
  size_t unlisted_count = 0;
  for (const Epochs::iterator& entry : candidates) {
    Epoch& epoch = entry->second;
    const TimePoint unlisting_time = std::max(epoch.activity_time, off_air_time_) + kRetentionTime;
    epoch.is_listed = now < unlisting_time && ended_epochs.size() < kMaxSiteEpochCount &&
                      ++counts[entry->first.first] <= kMaxEndedEpochCount;
    if (epoch.is_listed) {
      ended_epochs.push_back(entry);
    } else if (now >= unlisting_time + kUnlistedRetentionTime || ++unlisted_count > kMaxSiteEpochCount) {
      epochs_.erase(entry);
    }
  }
  return ended_epochs;
}

DataEpochTable::Routes DataEpochTable::update_epochs(TimePoint now,
                                                     std::span<const DataTrackDescriptor> admitted_tracks) {
  if (context_.access->is_off_air(std::nullopt)) off_air_time_ = now;
  for (const DataTrackDescriptor& descriptor : admitted_tracks) {
    if (Epoch& epoch = epochs_[{descriptor.get_id(), descriptor.epoch}]; !epoch.is_running) epoch.start_time = now;
  }
  for (Epoch& epoch : std::views::values(epochs_)) epoch.is_running = false;
  std::map<DataTrackId, DataRoute> routes;
  for (const DataTrackDescriptor& descriptor : admitted_tracks) {
    Epoch& epoch = epochs_[{descriptor.get_id(), descriptor.epoch}];
    epoch.descriptor = descriptor;
    epoch.activity_time = now;
    epoch.is_running = epoch.is_listed = true;
    routes[descriptor.get_id()].descriptor = descriptor;
  }
  for (const Epochs::iterator& entry : remove_old_epochs(now)) {
    const Epoch& epoch = entry->second;
    if (!epoch.descriptor) continue;
    DataRoute& route = routes.try_emplace(entry->first.first, DataRoute{*epoch.descriptor}).first->second;
    route.ended_epochs.insert(route.ended_epochs.begin(), {*epoch.descriptor, epoch.summary.get_last_sequence()});
  }
  Routes result;
  for (auto& [track, route] : routes) {
    const bool is_running = epochs_.at({track, route.descriptor.epoch}).is_running;
    (is_running ? result.running_routes : result.ended_routes).push_back(std::move(route));
  }
  return result;
}

const DataSummary* DataEpochTable::find_summary(const DataTrackId& track, uint32_t epoch) const {
  const auto entry = epochs_.find({track, epoch});
  return entry != epochs_.end() ? &entry->second.summary : nullptr;
}

bool DataEpochTable::has_successor(const DataTrackId& track, uint32_t epoch) const {
  const auto get_order = [](const Epoch& value) { return std::pair(value.is_running, value.activity_time); };
  const auto entry = epochs_.find({track, epoch});
  return std::any_of(epochs_.lower_bound({track, 0}), epochs_.upper_bound({track, UINT32_MAX}), [&](const auto& other) {
    return entry == epochs_.end() || get_order(other.second) > get_order(entry->second);
  });
}

bool DataEpochTable::is_log_expired(TimePoint now, const DataTrackId& track, uint32_t epoch) const {
  const auto entry = epochs_.find({track, epoch});
  return entry != epochs_.end() && now > entry->second.activity_time + kDataLogDuration;
}

}  // namespace viewcast
