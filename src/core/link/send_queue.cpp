#include "core/link/send_queue.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/link/frame_sender.h"
#include "core/link/send_order.h"
#include "core/link/transfer_timing.h"

namespace viewcast {
namespace {

constexpr Duration kPlanLifetime = 4ms;

// The transfer with the highest key is evicted first. Among equals that is the newest, on which no queued frame
// depends.
auto get_eviction_key(const TransferPointer& transfer) {
  return std::tuple(transfer->service_class == ServiceClass::kSpeculative, transfer->options.exceeds_outside_share,
                    transfer->service_class == ServiceClass::kDeferred, transfer->frame->get_info().track.layer,
                    -transfer->options.priority, transfer->sequence);
}

}  // namespace

void SendQueue::add_transfer(const TransferPointer& transfer) {
  if (transfers_.size() >= transfer_limit_) enforce_transfer_limit();
  transfer->is_queued = true;
  transfer->sequence = next_sequence_++;
  transfers_.push_back(transfer);
  plan_expiry_time_ = kDistantPast;
}

size_t SendQueue::count_subscriptions() const {
  std::set<std::pair<PeerId, TrackId>> subscriptions;
  for (const TransferPointer& transfer : transfers_)
    subscriptions.emplace(transfer->sender->get_path().get_peer(), transfer->frame->get_info().track);
  return subscriptions.size();
}

// Leaves an eighth of the limit free, so that a full queue is not scanned for every added transfer.
void SendQueue::enforce_transfer_limit() {
  transfer_limit_ = kBaseTransferLimit + (kTransfersPerSubscription * count_subscriptions());
  const size_t retained_count = transfer_limit_ - (transfer_limit_ / 8);
  if (transfers_.size() <= retained_count) return;
  std::ranges::sort(transfers_, {}, get_eviction_key);
  for (const TransferPointer& transfer : std::span(transfers_).subspan(retained_count)) {
    transfer->sender->get_decode_state().record_dropped_frame(transfer->frame->get_info());
    drop_transfer(*transfer, DropCause::kSendQueueFull);
  }
  transfers_.resize(retained_count);
}

void SendQueue::cancel_transfers(const std::function<bool(const Transfer&)>& is_cancelled) {
  spare_parity_.cancel_transfers(is_cancelled);
  for (const TransferPointer& transfer : transfers_) {
    if (is_cancelled(*transfer)) drop_transfer(*transfer, DropCause::kSendCancelled);
  }
  remove_dequeued_transfers();
}

void SendQueue::expire_transfer(TimePoint now, Transfer& transfer) {
  const auto is_same = [&](const TransferPointer& other) { return other.get() == &transfer; };
  if (!transfer.is_queued || std::ranges::none_of(transfers_, is_same)) return;
  drop_if_late(now, transfer);
  remove_dequeued_transfers();
}

TimePoint SendQueue::send_transfers(TimePoint now) {
  const TimePoint resume_time = std::exchange(uplink_resume_time_, kNever);
  if (resume_time <= now) context_.capacity.record_uplink_wakeup_delay(now - resume_time);
  if (transfers_.empty()) return spare_parity_.send_parity(now);
  const auto get_uplink_time = [&] { return is_uplink_ ? context_.capacity.get_next_uplink_send_time(now) : now; };
  TimePoint uplink_time = get_uplink_time();
  if (uplink_time > now) return uplink_resume_time_ = uplink_time;
  if (now >= plan_expiry_time_ && !is_batch_within_allowance(now)) update_plan(now);

  TimePoint next_time = kNever;
  bool has_dequeued = false;
  bool has_reached_speculative = false;
  for (const TransferPointer& transfer : transfers_) {
    if (transfer->is_starved()) continue;
    const uint64_t packet_count = context_.statistics.sent_packet_count;
    if (transfer->service_class == ServiceClass::kSpeculative && !std::exchange(has_reached_speculative, true))
      next_time = std::min(next_time, spare_parity_.send_parity(now));
    next_time = std::min(next_time, send_transfer(now, transfer));
    has_dequeued = has_dequeued || !transfer->is_queued;
    if (context_.statistics.sent_packet_count != packet_count) uplink_time = get_uplink_time();
    if (uplink_time > now) break;
  }
  if (has_dequeued) remove_dequeued_transfers();
  if (!transfers_.empty() && uplink_time > now) return uplink_resume_time_ = uplink_time;
  return std::min(next_time, spare_parity_.send_parity(now));
}

// Returns when the transfer's path next has an allowance, or kNever if the transfer does not wait for one.
TimePoint SendQueue::send_transfer(TimePoint now, const TransferPointer& transfer) {
  const PathId path = transfer->sender->get_path().get_id();
  while (const size_t allowance = context_.capacity.get_send_allowance(now, path)) {
    drop_if_late(now, *transfer);
    if (!transfer->is_queued) return kNever;
    transfer->sender->send_symbols(now, transfer, allowance);
    transfer->is_queued = transfer->pending_bytes > 0;
    if (!transfer->is_queued || transfer->is_starved()) return kNever;
  }
  return std::max(now + 1us, context_.capacity.get_next_send_time(now, path));
}

std::vector<SendJob> SendQueue::list_jobs(TimePoint now) const {
  std::vector<SendJob> jobs;
  for (const TransferPointer& transfer : transfers_) {
    if (transfer->service_class >= ServiceClass::kDeferred) continue;
    const PeerPath& path = transfer->sender->get_path();
    const TimePoint arrival_time = transfer->service_class == ServiceClass::kOnTarget
                                       ? transfer->options.arrival_target
                                       : transfer->options.arrival_deadline;
    jobs.push_back(
        {path.get_peer(), now, arrival_time - path.get_transit_time(), static_cast<double>(transfer->pending_bytes)});
  }
  return jobs;
}

std::optional<BitRate> SendQueue::get_uplink_rate() const {
  return is_uplink_ ? std::optional(context_.capacity.get_uplink_pacing_rate()) : std::nullopt;
}

// Such a batch leaves as one train, so its order does not matter.
bool SendQueue::is_batch_within_allowance(TimePoint now) const {
  const PeerPath& path = transfers_.front()->sender->get_path();
  if (is_uplink_ || !path.is_batched()) return false;
  size_t byte_count = 0;
  for (const TransferPointer& transfer : transfers_) byte_count += transfer->pending_bytes;
  return byte_count <= context_.capacity.get_send_allowance(now, path.get_id());
}

void SendQueue::update_plan(TimePoint now) {
  for (const TransferPointer& transfer : transfers_) drop_if_late(now, *transfer);
  remove_dequeued_transfers();
  if (is_uplink_) defer_undecodable_transfers();
  plan_send_order(now, context_.config.scheduling_policy, get_uplink_rate(), transfers_);
  plan_expiry_time_ = now + kPlanLifetime;
  if (is_uplink_) measure_backlogs(now);
}

void SendQueue::measure_backlogs(TimePoint now) {
  size_t uplink_bytes = 0;
  for (const TransferPointer& transfer : transfers_) {
    if (transfer->service_class == ServiceClass::kSpeculative || !transfer->frame->is_complete()) continue;
    transfer->sender->queued_bytes += transfer->pending_bytes;
    uplink_bytes += transfer->pending_bytes;
  }
  context_.capacity.record_send_backlog(now, std::nullopt, uplink_bytes);
  for (const TransferPointer& transfer : transfers_) {
    FrameSender& sender = *transfer->sender;
    if (sender.queued_bytes == 0) continue;
    context_.capacity.record_send_backlog(now, sender.get_path().get_id(), std::exchange(sender.queued_bytes, 0));
  }
}

void SendQueue::defer_undecodable_transfers() {
  for (const TransferPointer& transfer : transfers_) {
    if (transfer->sender->get_decode_state().is_decodable(transfer->frame->get_info())) continue;
    transfer->service_class = ServiceClass::kSpeculative;
  }
}

void SendQueue::drop_if_late(TimePoint now, Transfer& transfer) {
  if (get_earliest_arrival_time(now, get_uplink_rate(), transfer) <= transfer.options.arrival_deadline) return;
  transfer.sender->get_decode_state().record_dropped_frame(transfer.frame->get_info());
  if (transfer.is_sent) return drop_transfer(transfer, DropCause::kRepairLate);
  if (!transfer.frame->is_complete()) return drop_transfer(transfer, DropCause::kSendIncomplete);
  const bool was_deprioritized = transfer.service_class != ServiceClass::kOnTarget;
  drop_transfer(transfer, was_deprioritized ? DropCause::kSendOverload : DropCause::kSendDeadline);
}

void SendQueue::drop_transfer(Transfer& transfer, DropCause cause) {
  context_.statistics.count_drop(cause);
  // A frame that was cancelled before it began may be requested again.
  FrameStore::Entry* entry = context_.store.find_entry(transfer.frame->get_info());
  if (entry != nullptr && cause == DropCause::kSendCancelled) {
    std::erase(entry->recipients, transfer.sender->get_path().get_peer());
  }
  transfer.frame.reset();
  transfer.is_queued = false;
}

void SendQueue::remove_dequeued_transfers() {
  std::erase_if(transfers_, [](const TransferPointer& transfer) { return !transfer->is_queued; });
}

}  // namespace viewcast
