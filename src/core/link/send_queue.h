// The transfers that compete for one bottleneck: the uplink, or the path to one local peer.
//
// The first transfer in the send order that has bytes to send, on a path that has an allowance, sends a train. So a
// slow link or a frame that is still arriving never idles the uplink. A transfer is dropped as soon as it cannot
// arrive by its deadline.
//
// One tick adds a transfer for each admitted subscription, which is a pair of peer and track. The queue's size limit
// therefore grows with the subscriptions that have transfers in it. A full queue evicts its least valuable transfers.
#pragma once

#include <functional>

#include "core/link/peer_path.h"
#include "core/link/send_forecast.h"
#include "core/link/spare_parity_queue.h"
#include "core/link/transfer.h"

namespace viewcast {

class SendQueue {
 public:
  // The size limit is kBaseTransferLimit, plus kTransfersPerSubscription for each subscription.
  static constexpr size_t kBaseTransferLimit = 2048;
  static constexpr size_t kTransfersPerSubscription = 4;

  SendQueue(LinkContext& context, PathKind kind) : context_(context), is_uplink_(kind == PathKind::kRemote) {}

  void add_transfer(const TransferPointer& transfer);
  // The spare parity of `transfer` follows all transfers except the speculative ones.
  void add_spare_parity(TimePoint now, const TransferPointer& transfer) { spare_parity_.add_transfer(now, transfer); }
  void cancel_transfers(const std::function<bool(const Transfer&)>& is_cancelled);
  // Drops `transfer` if it is late, without waiting for the next call of send_transfers.
  void expire_transfer(TimePoint now, Transfer& transfer);
  // Returns when to call it again. It must also be called when a queued frame has grown.
  TimePoint send_transfers(TimePoint now);
  [[nodiscard]] std::vector<SendJob> list_jobs(TimePoint now) const;

 private:
  [[nodiscard]] std::optional<BitRate> get_uplink_rate() const;
  [[nodiscard]] size_t count_subscriptions() const;
  void enforce_transfer_limit();
  [[nodiscard]] bool is_batch_within_allowance(TimePoint now) const;
  void update_plan(TimePoint now);
  void measure_backlogs(TimePoint now);
  void defer_undecodable_transfers();
  void drop_if_late(TimePoint now, Transfer& transfer);
  void drop_transfer(Transfer& transfer, DropCause cause);
  TimePoint send_transfer(TimePoint now, const TransferPointer& transfer);
  void remove_dequeued_transfers();

  LinkContext& context_;
  bool is_uplink_;
  std::vector<TransferPointer> transfers_;
  SpareParityQueue spare_parity_{context_};
  size_t transfer_limit_ = kBaseTransferLimit;  // Recomputed when the queue reaches it.
  uint64_t next_sequence_ = 0;
  TimePoint uplink_resume_time_ = kNever;  // While the queue waits for the uplink.
  TimePoint plan_expiry_time_ = kDistantPast;
};

}  // namespace viewcast
