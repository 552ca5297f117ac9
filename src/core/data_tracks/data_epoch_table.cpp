#include "core/data_tracks/data_epoch_table.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <set>
#include <utility>

#include "core/data_tracks/data_publishers.h"

namespace viewcast {
namespace {

// Between two updates, the table also holds what the siblings have added.
constexpr size_t kMaxTableSize = 4 * DataEpochTable::kMaxSiteEpochCount;
// Longer than a publisher stays admitted after its exit.
constexpr Duration kAdmissionTimeout = 3s;
// A restarted gateway has its siblings' entries after this time.
constexpr Duration kReplicaTimeout = 3s;
// The rest of a longer interval between two updates is a pause of this process, in which no entry could arrive.
constexpr Duration kMaxUpdateInterval = 500ms;
// An epoch is streaming while its messages are at most this far apart.
constexpr Duration kMaxStreamingInterval = 2s;
// Siblings derive the same id for an epoch's placeholder.
constexpr uint32_t kPlaceholderEpochMask = 1U << 31;
// The values of EndedDataEpoch::min_age. They are few, because each change sends the catalog to every subscriber.
constexpr std::array<Duration, 4> kListedAges{1s, 10s, 5min, 1h};

EndedDataEpoch make_catalog_entry(TimePoint now, const DataTrackDescriptor& descriptor, const DataSummary& summary) {
  EndedDataEpoch entry{descriptor, summary.get_last_sequence()};
  for (const Duration age : kListedAges) {
    // The margin covers the error of the capture time, and the clocks' skew.
    if (summary.get_last_capture_time() + age + (age / 10) <= now) entry.min_age = age;
  }
  return entry;
}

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
  const uint64_t last_sequence = epoch->summary.get_last_sequence();
  epoch->summary.add_packet(packet);
  epoch->activity_time = now;
  if (std::exchange(epoch->is_end_unknown, false)) urgent_revision_ = ++revision_;
  if (epoch->summary.get_last_sequence() == last_sequence) return;
  ++revision_;
  if (!epoch->is_streaming) urgent_revision_ = revision_;
  epoch->is_streaming = now < std::exchange(epoch->message_time, now) + kMaxStreamingInterval;
}

bool DataEpochTable::close_epoch(const DataTrackId& track, uint32_t epoch) {
  const auto entry = epochs_.find({track, epoch});
  if (entry == epochs_.end() || std::exchange(entry->second.is_closed, true)) return false;
  ++revision_;
  return true;
}

std::vector<DataEpochRecord> DataEpochTable::list_records() const {
  std::vector<DataEpochRecord> records;
  for (const Epoch& epoch : std::views::values(epochs_)) {
    if (!epoch.descriptor || epoch.summary.get_last_sequence() == 0) continue;
    records.push_back({.epoch = {*epoch.descriptor, epoch.summary.get_last_sequence()},
                       .last_private_sequence = epoch.summary.get_last_private_sequence(),
                       .last_capture_time = epoch.summary.get_last_capture_time(),
                       .activity_time = epoch.activity_time,
                       .is_end_unknown = epoch.is_end_unknown || (epoch.is_streaming && !epoch.is_closed),
                       .is_closed = epoch.is_closed});
  }
  return records;
}

void DataEpochTable::restore_records(TimePoint now, std::span<const DataEpochRecord> records) {
  for (const DataEpochRecord& record : records) {
    const auto& [descriptor, last_sequence, min_age] = record.epoch;
    if (!record.epoch.is_valid() || descriptor.get_id().site != context_.site) continue;
    const TimePoint activity_time = std::min(record.activity_time, now);
    Epoch* epoch = find_or_add_epoch({descriptor.get_id(), descriptor.epoch}, activity_time);
    if (epoch == nullptr) continue;
    epoch->descriptor = descriptor;
    epoch->summary.add_hole(last_sequence, record.last_private_sequence, std::min(record.last_capture_time, now));
    epoch->activity_time = activity_time;
    epoch->is_closed = record.is_closed;
    epoch->is_end_unknown = record.is_end_unknown;
    restore_time_ = update_time_ = now;
  }
}

bool DataEpochTable::merge_entries(TimePoint now, PeerId sibling, std::span<const DataEpochEntry> entries) {
  const auto is_valid = [this](const DataEpochEntry& entry) {
    return entry.epoch.is_valid() && entry.epoch.descriptor.get_id().site == context_.site &&
           (!entry.end_time || is_valid_clock_value(entry.end_time->time_since_epoch()));
  };
  if (!std::ranges::all_of(entries, is_valid)) return false;
  for (Epoch& epoch : std::views::values(epochs_)) epoch.running_siblings.erase(sibling);
  // An entry without an end_time may have just ended. It then precedes the start of its successor.
  std::map<DataTrackId, TimePoint> max_times;
  for (const DataEpochEntry& entry : std::views::reverse(entries)) {
    const auto& [descriptor, last_sequence, min_age] = entry.epoch;
    TimePoint& max_time = max_times.try_emplace(descriptor.get_id(), now).first->second;
    const TimePoint time =
        entry.end_time ? std::min(context_.transport.to_local_time(sibling, *entry.end_time), now) : max_time;
    Epoch* epoch = find_or_add_epoch({descriptor.get_id(), descriptor.epoch}, time);
    if (epoch == nullptr) continue;
    max_time = std::min(max_time, epoch->start_time) - 1us;
    if (!entry.end_time) epoch->running_siblings.insert(sibling);
    if (entry.end_time && !entry.is_end_unknown && last_sequence >= epoch->summary.get_last_sequence() &&
        std::exchange(epoch->is_end_unknown, false))
      ++revision_;
    // Each translation of a time differs slightly, so only an entry with news may move activity_time.
    if (epoch->descriptor && last_sequence <= epoch->summary.get_last_sequence()) continue;
    epoch->descriptor = descriptor;
    epoch->summary.add_hole(last_sequence, entry.last_private_sequence, time);
    epoch->activity_time = std::max(epoch->activity_time, time);
    if (entry.end_time) epoch->is_end_unknown = entry.is_end_unknown.has_value();
    if (last_sequence > 0) ++revision_;
  }
  return true;
}

std::vector<DataEpochEntry> DataEpochTable::list_entries(TimePoint now) const {
  std::vector<std::reference_wrapper<const Epoch>> epochs;
  for (const Epoch& epoch : std::views::values(epochs_)) {
    if (epoch.descriptor && epoch.is_listed) epochs.emplace_back(epoch);
  }
  std::ranges::stable_sort(epochs, {}, [](const Epoch& epoch) {
    return std::tuple(epoch.descriptor->get_id(), epoch.is_running, epoch.activity_time, epoch.start_time);
  });
  std::vector<DataEpochEntry> entries;
  for (const Epoch& epoch : epochs) {
    // The siblings get the packets of an epoch that is not silent, and its entry stays constant.
    if (now < epoch.activity_time + kIdleReportTimeout) {
      entries.push_back({.epoch = {*epoch.descriptor}});
    } else {
      entries.push_back({.epoch = {*epoch.descriptor, epoch.summary.get_last_sequence()},
                         .last_private_sequence = epoch.summary.get_last_private_sequence(),
                         .end_time = epoch.activity_time});
      if (epoch.is_end_unknown) entries.back().is_end_unknown = true;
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
  std::set<DataTrackId> tracks_with_old_epoch;
  std::vector<Epochs::iterator> unlisted_epochs;
  for (const Epochs::iterator& entry : candidates) {
    Epoch& epoch = entry->second;
    const DataTrackId& track = entry->first.first;
    const bool is_retained =
        now < epoch.activity_time + kRetentionTime ||
        (epoch.descriptor && epoch.summary.get_last_sequence() > 0 && tracks_with_old_epoch.insert(track).second);
    epoch.is_listed = is_retained && ended_epochs.size() < kMaxSiteEpochCount && ++counts[track] <= kMaxEndedEpochCount;
    (epoch.is_listed ? ended_epochs : unlisted_epochs).push_back(entry);
  }
  for (const Epochs::iterator& entry : std::views::reverse(unlisted_epochs)) merge_epoch(entry->first, entry->second);
  for (const Epochs::iterator& entry : std::views::drop(unlisted_epochs, kMaxSiteEpochCount)) epochs_.erase(entry);
  const auto get_activity_time = [](const auto& entry) { return entry.second.activity_time; };
  while (merged_epochs_.size() > kMaxSiteEpochCount)
    merged_epochs_.erase(std::ranges::min_element(merged_epochs_, {}, get_activity_time));
  return ended_epochs;
}

void DataEpochTable::add_placeholder_epochs(TimePoint now) {
  const Duration interval = std::min(now - std::exchange(update_time_, now), kMaxUpdateInterval);
  const auto is_alive = [&](PeerId sibling) { return is_client_alive(now, context_, sibling); };
  for (auto& [key, epoch] : epochs_) {
    const auto& [track, id] = key;
    std::erase_if(epoch.running_siblings, [this](PeerId sibling) { return !context_.peers.contains(sibling); });
    if (!epoch.is_end_unknown || !epoch.descriptor) continue;
    epoch.sibling_silence =
        std::ranges::any_of(epoch.running_siblings, is_alive) ? 0us : epoch.sibling_silence + interval;
    if ((context_.config.site_gateways.size() > 1 && epoch.sibling_silence < kReplicaTimeout) ||
        !(has_successor(now, track, id) || is_log_expired(now, track, id)))
      continue;
    Epoch* placeholder = find_or_add_epoch({track, id ^ kPlaceholderEpochMask}, epoch.start_time + 1us);
    if (placeholder == nullptr) continue;
    placeholder->descriptor = epoch.descriptor;
    placeholder->descriptor->epoch ^= kPlaceholderEpochMask;
    const bool is_private = epoch.summary.get_last_private_sequence() == epoch.summary.get_last_sequence();
    placeholder->summary.add_hole(1, is_private ? 1 : 0, std::min(epoch.activity_time + kMaxStreamingInterval, now));
    placeholder->activity_time = epoch.activity_time + 1us;
    placeholder->is_closed = true;
    epoch.is_end_unknown = false;
    ++revision_;
  }
}

void DataEpochTable::merge_epoch(const Key& key, Epoch& epoch) {
  const uint64_t last_sequence = epoch.summary.get_last_sequence();
  if (!epoch.descriptor || last_sequence == epoch.merged_sequence) return;
  const auto [entry, is_new] = merged_epochs_.try_emplace(key.first, MergedEpoch{*epoch.descriptor});
  MergedEpoch& merged = entry->second;
  // Siblings that start with the same epoch have the same id, and the same numbers.
  if (is_new) merged.descriptor.epoch = ~key.second;
  const auto translate_sequence = [&, end = merged.summary.get_last_sequence()](uint64_t sequence) {
    return std::min(end + std::max(sequence, epoch.merged_sequence) - epoch.merged_sequence, kMaxDataSequence - 1);
  };
  merged.summary.add_hole(translate_sequence(last_sequence),
                          translate_sequence(epoch.summary.get_last_private_sequence()),
                          epoch.summary.get_last_capture_time());
  epoch.merged_sequence = last_sequence;
  if (epoch.activity_time < merged.activity_time) return;
  merged.newest_epoch = key.second;
  merged.newest_last_sequence = last_sequence;
  merged.activity_time = epoch.activity_time;
}

DataEpochTable::Routes DataEpochTable::update_epochs(TimePoint now,
                                                     std::span<const DataTrackDescriptor> admitted_tracks) {
  for (const DataTrackDescriptor& descriptor : admitted_tracks) {
    if (Epoch& epoch = epochs_[{descriptor.get_id(), descriptor.epoch}]; !epoch.is_running) epoch.start_time = now;
  }
  for (Epoch& epoch : std::views::values(epochs_)) {
    epoch.is_running = false;
    if (now >= epoch.message_time + kMaxStreamingInterval && std::exchange(epoch.is_streaming, false)) ++revision_;
  }
  std::map<DataTrackId, DataRoute> routes;
  for (const DataTrackDescriptor& descriptor : admitted_tracks) {
    Epoch& epoch = epochs_[{descriptor.get_id(), descriptor.epoch}];
    epoch.descriptor = descriptor;
    epoch.activity_time = now;
    epoch.is_running = epoch.is_listed = true;
    routes[descriptor.get_id()].descriptor = descriptor;
  }
  add_placeholder_epochs(now);
  for (const Epochs::iterator& entry : remove_old_epochs(now)) {
    const Epoch& epoch = entry->second;
    if (!epoch.descriptor) continue;
    DataRoute& route = routes.try_emplace(entry->first.first, DataRoute{*epoch.descriptor}).first->second;
    route.ended_epochs.insert(route.ended_epochs.begin(), make_catalog_entry(now, *epoch.descriptor, epoch.summary));
  }
  for (const auto& [track, merged] : merged_epochs_) {
    routes.try_emplace(track, DataRoute{merged.descriptor}).first->second.merged_epoch = MergedDataEpoch{
        make_catalog_entry(now, merged.descriptor, merged.summary), merged.newest_epoch, merged.newest_last_sequence};
  }
  Routes result;
  for (auto& [track, route] : routes) {
    const bool is_running = std::ranges::count(admitted_tracks, track, &DataTrackDescriptor::get_id) > 0;
    (is_running ? result.running_routes : result.ended_routes).push_back(std::move(route));
  }
  return result;
}

const DataEpochTable::MergedEpoch* DataEpochTable::find_merged_epoch(const DataTrackId& track, uint32_t epoch) const {
  const auto entry = merged_epochs_.find(track);
  return entry != merged_epochs_.end() && entry->second.descriptor.epoch == epoch ? &entry->second : nullptr;
}

bool DataEpochTable::is_closed(const DataTrackId& track, uint32_t epoch) const {
  const auto entry = epochs_.find({track, epoch});
  return entry != epochs_.end() && entry->second.is_closed;
}

const DataSummary* DataEpochTable::find_summary(const DataTrackId& track, uint32_t epoch) const {
  if (const MergedEpoch* merged = find_merged_epoch(track, epoch)) return &merged->summary;
  const auto entry = epochs_.find({track, epoch});
  return entry != epochs_.end() ? &entry->second.summary : nullptr;
}

bool DataEpochTable::has_successor(TimePoint now, const DataTrackId& track, uint32_t epoch) const {
  if (find_merged_epoch(track, epoch) != nullptr) return true;
  const auto get_order = [](const Epoch& value) { return std::pair(value.is_running, value.activity_time); };
  const auto entry = epochs_.find({track, epoch});
  return std::any_of(epochs_.lower_bound({track, 0}), epochs_.upper_bound({track, UINT32_MAX}), [&](const auto& other) {
    if (entry != epochs_.end()) return get_order(other.second) > get_order(entry->second);
    return other.second.activity_time > restore_time_ || now > restore_time_ + kDataLogDuration;
  });
}

bool DataEpochTable::is_log_expired(TimePoint now, const DataTrackId& track, uint32_t epoch) const {
  const auto entry = epochs_.find({track, epoch});
  return entry != epochs_.end() && now > std::max(entry->second.activity_time, restore_time_) + kDataLogDuration;
}

}  // namespace viewcast
