#include "core/capacity/receive_buffer_allocator.h"

#include <algorithm>
#include <utility>

#include "core/capacity/capacity_types.h"
#include "core/capacity/feedback.h"

namespace viewcast {
namespace {

// At their peak rates, the senders together fill the buffer of a receiver that stalls for this long.
constexpr Duration kToleratedStall = 1700us;
constexpr BitRate kLanRate = BitRate::from_mbps(1000);

}  // namespace

void ReceiveBufferAllocator::SenderCounter::record_packet(TimePoint now, TimePoint previous_time) {
  if (now - start_time_ >= interval_) {
    counts_ = {0, now - start_time_ < 2 * interval_ ? counts_[0] : 0};
    start_time_ = now;
  }
  if (previous_time < start_time_) ++counts_[0];
}

size_t ReceiveBufferAllocator::SenderCounter::get_count(TimePoint now) const {
  return now - start_time_ < 2 * interval_ ? std::max({counts_[0], counts_[1], size_t{1}}) : 1;
}

ReceiveBufferAllocator::ReceiveBufferAllocator(size_t buffer_size)
    : buffer_size_(buffer_size), recent_senders_(kIdleTimeout), bursting_senders_(kToleratedStall / 2) {}

bool ReceiveBufferAllocator::record_frame_packet(TimePoint now, Sender& sender, size_t wire_size) {
  const TimePoint previous_time = std::exchange(sender.arrival_time_, now);
  recent_senders_.record_packet(now, previous_time);
  bursting_senders_.record_packet(now, previous_time);
  if (now - previous_time >= kBurstGap) sender.received_byte_count_ = sender.credit_size_ = 0;
  sender.received_byte_count_ += wire_size;
  return 2 * sender.received_byte_count_ >= std::max(sender.credit_size_, get_equal_share(now)) &&
         is_credit_needed(now);
}

size_t ReceiveBufferAllocator::grant_credit(TimePoint now, Sender& sender) const {
  if (now - sender.arrival_time_ >= kBurstGap || !is_credit_needed(now)) return 0;
  sender.received_byte_count_ = 0;
  // Half of the buffer stays free for the senders whose burst is about to start.
  return sender.credit_size_ = std::max(get_equal_share(now), buffer_size_ / 2 / bursting_senders_.get_count(now));
}

BitRate ReceiveBufferAllocator::get_peak_rate(TimePoint now) const {
  return BitRate::from_transfer(static_cast<double>(get_equal_share(now)), kToleratedStall);
}

bool ReceiveBufferAllocator::is_credit_needed(TimePoint now) const {
  return get_peak_rate(now) < kLanRate;
}

}  // namespace viewcast
