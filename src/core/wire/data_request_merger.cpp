#include "core/wire/data_request_merger.h"

#include <bit>
#include <ranges>
#include <set>

namespace viewcast {
namespace {

// The longest interval at which a subscriber repeats a request.
constexpr Duration kRequestTimeout = kIdleReportTimeout;

}  // namespace

void DataRequestMerger::merge_request(TimePoint now, DataRepairRequest& request) {
  std::erase_if(request.messages,
                [&](const MissingDataMessage& message) { return !add_requester(now, request, message); });
}

bool DataRequestMerger::add_requester(TimePoint now, const DataRepairRequest& request,
                                      const MissingDataMessage& message) {
  const Key key(request.track, request.epoch, message.sequence);
  const bool is_full = requester_count_ == kMaxRequesterCount;
  if (is_full && !messages_.contains(key)) return true;
  const auto [entry, is_new] = messages_.try_emplace(key);
  PendingMessage& pending = entry->second;
  const auto requester = pending.request_times.find(request.return_path);
  const bool is_known = requester != pending.request_times.end();
  const bool must_forward = is_new || (is_known && requester->second >= pending.forward_time) ||
                            (pending.received_fragment_mask & ~message.received_fragment_mask) != 0;
  if (is_known || !is_full) {
    pending.request_times[request.return_path] = now;
    requester_count_ += is_known ? 0 : 1;
  }
  if (must_forward) {
    pending.forward_time = now;
    pending.received_fragment_mask = message.received_fragment_mask;
  }
  return must_forward;
}

std::vector<DataRepair> DataRequestMerger::distribute_repair(DataRepair repair) {
  const DataTrackId track = repair.get_track();
  const uint32_t epoch = repair.get_epoch();
  const std::optional<DataPacket>& packet = repair.packet;
  const uint64_t first_sequence = packet ? packet->sequence : repair.gap.value().first_sequence;
  const uint64_t end_sequence = packet ? first_sequence + 1 : repair.gap.value().end_sequence;
  // The start of a subscription holds only for its own subscriber.
  if (repair.gap && repair.gap->reason == DataGapReason::kBeforeSubscription) return {std::move(repair)};

  std::set<ReturnPath> return_paths{repair.return_path};
  const auto end = messages_.lower_bound({track, epoch, end_sequence});
  for (auto message = messages_.lower_bound({track, epoch, first_sequence}); message != end;) {
    PendingMessage& pending = message->second;
    // A fragment that has arrived before is not copied again, or it could travel in a cycle of routes.
    const auto fragment_mask = static_cast<uint16_t>(packet ? 1U << packet->fragment_index : 0U);
    if ((pending.received_fragment_mask & fragment_mask) == 0) {
      for (const ReturnPath& return_path : std::views::keys(pending.request_times)) return_paths.insert(return_path);
    }
    pending.received_fragment_mask |= fragment_mask;
    const bool is_answered = !packet || std::popcount(pending.received_fragment_mask) >= packet->fragment_count;
    message = is_answered ? erase_message(message) : std::next(message);
  }
  std::vector<DataRepair> repairs;
  repairs.reserve(return_paths.size());
  for (const ReturnPath& return_path : return_paths) repairs.emplace_back(repair).return_path = return_path;
  return repairs;
}

void DataRequestMerger::remove_expired_requests(TimePoint now) {
  for (auto message = messages_.begin(); message != messages_.end();)
    message = now > message->second.forward_time + kRequestTimeout ? erase_message(message) : std::next(message);
}

DataRequestMerger::PendingMessages::iterator DataRequestMerger::erase_message(PendingMessages::iterator message) {
  requester_count_ -= message->second.request_times.size();
  return messages_.erase(message);
}

}  // namespace viewcast
