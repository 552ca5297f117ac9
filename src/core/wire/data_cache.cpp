#include "core/wire/data_cache.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

// Past this, the largest log loses its oldest packets.
constexpr size_t kMaxByteCount = size_t{64} << 20;
constexpr size_t kMaxLogCount = 4 * kMaxDataTrackCount;

}  // namespace

void DataCache::add_packet(TimePoint now, const DataPacket& packet) {
  const std::pair key(packet.track, packet.epoch);
  if (packet.sequence == 0 || (logs_.size() == kMaxLogCount && !logs_.contains(key))) return;
  DataLog& log = logs_[key];
  byte_count_ -= log.get_byte_count();
  log.add_packet(now, packet);
  byte_count_ += log.get_byte_count();
  while (byte_count_ > kMaxByteCount) {
    DataLog& largest_log = *std::ranges::max_element(std::views::values(logs_), {}, &DataLog::get_byte_count);
    byte_count_ -= largest_log.get_byte_count();
    largest_log.remove_oldest_packet();
    byte_count_ += largest_log.get_byte_count();
  }
}

void DataCache::remove_expired_packets(TimePoint now) {
  byte_count_ = 0;
  for (DataLog& log : std::views::values(logs_)) {
    log.remove_expired_packets(now);
    byte_count_ += log.get_byte_count();
  }
  std::erase_if(logs_, [](const auto& entry) { return entry.second.get_byte_count() == 0; });
}

std::vector<DataRepair> DataCache::answer_request(TimePoint now, DataRepairRequest& request) {
  const auto log = logs_.find({request.track, request.epoch});
  return log != logs_.end() ? log->second.answer_request(now, request) : std::vector<DataRepair>();
}

void DataCache::trim_gap(DataGap& gap) const {
  const auto log = logs_.find({gap.track, gap.epoch});
  if (gap.reason == DataGapReason::kLost && log != logs_.end())
    gap.end_sequence = std::min(gap.end_sequence, log->second.find_sequence_after(gap.first_sequence));
}

}  // namespace viewcast
