// The sent transfers whose spare parity waits for an idle uplink.
//
// Spare parity leaves after all frames that a viewer needs, so it delays none and takes no capacity from admission. It
// is discarded once a retransmission would be as fast, or the frame's deadline has passed.
#pragma once

#include <deque>
#include <functional>

#include "core/link/peer_path.h"
#include "core/link/transfer.h"

namespace viewcast {

class SpareParityQueue {
 public:
  explicit SpareParityQueue(LinkContext& context) : context_(context) {}

  void add_transfer(TimePoint now, const TransferPointer& transfer);
  void cancel_transfers(const std::function<bool(const Transfer&)>& is_cancelled);
  // Returns when to call it again.
  TimePoint send_parity(TimePoint now);

 private:
  struct Entry {
    TransferPointer transfer;
    TimePoint expiry_time;
  };

  LinkContext& context_;
  std::deque<Entry> entries_;
};

}  // namespace viewcast
