#include "core/link/spare_parity_queue.h"

#include <algorithm>

#include "core/link/frame_sender.h"

namespace viewcast {
namespace {

// An uplink that is not full is idle once in each frame period. This limit also bounds the queue's size.
constexpr Duration kMaxWaitTime = 70ms;

}  // namespace

void SpareParityQueue::add_transfer(TimePoint now, const TransferPointer& transfer) {
  while (!entries_.empty() && entries_.front().expiry_time < now) entries_.pop_front();
  const PeerPath& path = transfer->sender->get_path();
  entries_.push_back({transfer, std::min({now + path.get_round_trip_time(), now + kMaxWaitTime,
                                          transfer->options.arrival_deadline - path.get_estimate().one_way_delay})});
}

void SpareParityQueue::cancel_transfers(const std::function<bool(const Transfer&)>& is_cancelled) {
  std::erase_if(entries_, [&](const Entry& entry) { return !entry.transfer->frame || is_cancelled(*entry.transfer); });
}

TimePoint SpareParityQueue::send_parity(TimePoint now) {
  if (entries_.empty()) return kNever;
  if (const TimePoint uplink_time = context_.capacity.get_next_uplink_send_time(now); uplink_time > now)
    return uplink_time;
  TimePoint next_time = kNever;
  std::erase_if(entries_, [&](const Entry& entry) {
    if (!entry.transfer->frame || now > entry.expiry_time) return true;
    if (entry.transfer->is_queued) return false;
    FrameSender& sender = *entry.transfer->sender;
    const PathId path = sender.get_path().get_id();
    while (const size_t allowance = context_.capacity.get_send_allowance(now, path)) {
      if (!sender.send_spare_parity(now, entry.transfer, allowance)) return true;
    }
    next_time = std::min(next_time, std::max(now + 1us, context_.capacity.get_next_send_time(now, path)));
    return false;
  });
  return next_time;
}

}  // namespace viewcast
