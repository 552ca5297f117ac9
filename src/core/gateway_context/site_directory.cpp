#include "core/gateway_context/site_directory.h"

#include <algorithm>
#include <ranges>

#include "core/base/random.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr size_t kMaxResponseSize = 256 << 10;
constexpr size_t kMaxRecordSize = kMaxResponseSize / 8;

uint64_t mix_bits(uint64_t bits) {
  return Random(bits).draw_bits();
}

uint64_t hash_entry(const SiteDirectory::Entry& entry) {
  const RecordStamp& stamp = entry.stamp;
  const uint64_t hash =
      mix_bits(mix_bits((uint64_t{static_cast<uint32_t>(stamp.site)} << 32) | stamp.version) + stamp.checksum);
  return entry.is_removed ? mix_bits(hash) : hash;
}

SiteDirectory::Entry make_entry(SiteRecord record, ByteSpan bytes) {
  uint64_t checksum = 0;
  for (const uint8_t byte : bytes) checksum = mix_bits(checksum + byte);
  const RecordStamp stamp{.site = make_site_id(record.layout.site_name),
                          .version = record.version,
                          .checksum = static_cast<uint16_t>(checksum)};
  return {.record = std::move(record), .stamp = stamp, .bytes = {bytes.begin(), bytes.end()}};
}

bool is_valid_record(const SiteRecord& record) {
  return is_valid_name(record.layout.site_name) && record.layout.cameras.size() <= kMaxCamerasPerSite &&
         record.layout.dancer_positions.size() <= kMaxDancerCount && record.addresses.size() <= kMaxGatewaysPerSite &&
         record.version < UINT32_MAX;
}

}  // namespace

SiteDirectory::SiteDirectory(SiteRecord own_record) : own_site_(make_site_id(own_record.layout.site_name)) {
  announce_own_record(std::move(own_record), 0);
}

bool SiteDirectory::merge_record(ByteSpan bytes) {
  std::optional<SiteRecord> record = decode_message<SiteRecord>(bytes);
  if (!record || !is_valid_record(*record) || bytes.size() > kMaxRecordSize) return false;
  Entry entry = make_entry(std::move(*record), bytes);
  const auto current = entries_.find(entry.stamp.site);
  if (current == entries_.end()) {
    if (entries_.size() >= kMaxSiteCount) return false;
  } else if (entry.stamp <= current->second.stamp) {
    return true;
  }
  if (entry.stamp.site == own_site_) {
    // A sibling's copy of the same content is taken as it is, or the two would raise each other's version forever.
    SiteRecord own_record = get_own_record();
    own_record.version = entry.record.version;
    if (make_entry(own_record, encode_message(own_record)).stamp != entry.stamp) {
      announce_own_record(std::move(own_record), entry.record.version);
      return true;
    }
  }
  store_entry(std::move(entry));
  return true;
}

void SiteDirectory::set_own_record(SiteRecord record) {
  record.version = get_own_record().version;
  record.has_left = get_own_record().has_left;
  if (encode_message(record) != entries_.at(own_site_).bytes)
    announce_own_record(std::move(record), get_own_record().version);
}

void SiteDirectory::mark_own_site_left() {
  SiteRecord record = get_own_record();
  record.has_left = true;
  announce_own_record(std::move(record), get_own_record().version);
}

void SiteDirectory::apply_removal_records(const SerialSet& serials) {
  for (const auto& [site, entry] : entries_) {
    const bool is_removed = has_unlisted_record(serials, make_removal_record_name(site), entry.record.removal_ids);
    if (site == own_site_ || is_removed == entry.is_removed) continue;
    Entry changed_entry = entry;
    changed_entry.is_removed = is_removed;
    changed_entry.record.has_left =
        is_removed || decode_message<SiteRecord>(entry.bytes).value_or(entry.record).has_left;
    store_entry(std::move(changed_entry));
  }
}

void SiteDirectory::announce_own_record(SiteRecord record, uint32_t previous_version) {
  record.version = previous_version + 1;
  store_entry(make_entry(record, encode_message(record)));
}

void SiteDirectory::store_entry(Entry entry) {
  const auto [position, is_new] = entries_.try_emplace(entry.stamp.site);
  if (!is_new) hash_ ^= hash_entry(position->second);
  hash_ ^= hash_entry(entry);
  position->second = std::move(entry);
}

DirectoryResponse SiteDirectory::answer_request(const DirectoryRequest& request) const {
  std::map<SiteId, RecordStamp> known_stamps;
  for (const RecordStamp& stamp : request.stamps) known_stamps[stamp.site] = stamp;
  DirectoryResponse response{.request_id = request.request_id};
  size_t response_size = 0;
  for (const auto& [site, entry] : entries_) {
    const auto known = known_stamps.find(site);
    if (known != known_stamps.end() && entry.stamp <= known->second) continue;
    response_size += entry.bytes.size();
    if (response_size > kMaxResponseSize) {
      response.is_complete = false;
      break;
    }
    response.records.push_back(entry.bytes);
  }
  return response;
}

std::vector<RecordStamp> SiteDirectory::get_stamps() const {
  std::vector<RecordStamp> stamps;
  stamps.reserve(entries_.size());
  for (const Entry& entry : std::views::values(entries_)) stamps.push_back(entry.stamp);
  return stamps;
}

}  // namespace viewcast
