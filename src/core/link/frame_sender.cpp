#include "core/link/frame_sender.h"

#include <algorithm>

#include "core/link/send_queue.h"

namespace viewcast {
namespace {

constexpr Duration kTailPingDelay = 4ms;
// Inside a site each ping wakes a client, and loss comes from bursts that overflow a buffer. Until a loss is seen, the
// next frame may come first: after a small frame that of the next tick, and for a viewer that of another track.
constexpr Duration kSmallFramePingDelay = 75ms;
constexpr size_t kMaxSmallFrameSize = 20'000;
constexpr Duration kViewerPingDelay = 35ms;
constexpr Duration kLocalLossTimeout = 30s;
// After a recent loss the ping may be lost too, so several are sent.
constexpr Duration kRecentLossAge = 500ms;
constexpr uint32_t kLossyTailPingCount = 3;
// While frames flow a small packet leaves at least this often, which reveals a path that drops only large ones.
constexpr Duration kMaxSmallPacketInterval = 200ms;
// Longer than the interval of a sender's feedback, which leaves with a frame.
constexpr Duration kMaxLocalSmallPacketInterval = 400ms;
// Padding adds up to a third to a small frame, which a slower path may need for another layer.
constexpr BitRate kMinPaddedCapacity = BitRate::from_mbps(100);

}  // namespace

void FrameSender::add_frame(TimePoint now, const FramePointer& frame, const SendOptions& options) {
  if (!path_.is_in_batch_queue()) remove_expired_transfers(now);
  if (retained_transfers_.size() == kMaxRetainedTransferCount) retained_transfers_.pop_front();
  std::pmr::memory_resource* pool = &path_.get_context().transfer_pool;
  const auto& transfer = retained_transfers_.emplace_back(std::allocate_shared<Transfer>(
      std::pmr::polymorphic_allocator<>(pool), Transfer{.segments = std::pmr::vector<OutgoingSegment>(pool)}));
  transfer->sender = this;
  transfer->frame = frame;
  transfer->options = options;
  transfer->options.arrival_target = std::min(options.arrival_target, options.arrival_deadline);
  transfer->service_class = options.is_speculative ? ServiceClass::kSpeculative : ServiceClass::kOnTarget;
  transfer->pending_bytes = get_pending_bytes(*transfer);
  if (!path_.is_local() && transfer->is_inter_coded()) {
    decode_state_.record_queued_frame(now, frame->get_info());
    transfer->keyframe_number = decode_state_.get_keyframe_number(frame->get_info().track);
  } else {
    decode_state_.remove_track(frame->get_info().track);
  }
  get_queue().add_transfer(transfer);
  if (path_.is_local()) path_.request_send(now);
}

// After a pause, one turn receives and queues seconds of frames, each at its arrival time, before any can be sent.
void FrameSender::remove_expired_transfers(TimePoint now) {
  for (; get_expiry_time() < now; retained_transfers_.pop_front()) {
    // The path may have changed its queue since the transfer was added.
    for (SendQueue* queue : {&local_queue_, &uplink_queue_}) queue->expire_transfer(now, *retained_transfers_.front());
  }
  history_.remove_expired_runs(now);
}

TimePoint FrameSender::get_expiry_time() const {
  if (retained_transfers_.empty()) return kNever;
  const Transfer& oldest = *retained_transfers_.front();
  if (!oldest.frame) return kDistantPast;
  return std::min(oldest.options.arrival_deadline,
                  oldest.frame->get_start_time() + path_.get_context().config.deadline);
}

// While frames flow, each new one removes the expired ones.
TimePoint FrameSender::get_timer_time() const {
  return std::min(get_ping_time(), std::max(get_expiry_time(), last_symbol_time_ + kSmallFramePingDelay));
}

void FrameSender::create_segments(Transfer& transfer) const {
  const FrameInfo& info = transfer.frame->get_info();
  const size_t max_symbol_size = mtu_prober_.get_mtu() - path_.get_packet_overhead() - kSymbolHeaderSize;
  const size_t count =
      std::max<size_t>(1, divide_rounding_up(info.size, (max_symbol_size * kMaxSourceCount) - kMaxDescriptionSize));
  const bool may_pad = path_.is_batched() && path_.get_context().viewer_batching == ViewerBatching::kPadded &&
                       path_.get_estimate().capacity >= kMinPaddedCapacity;
  Frame::CachedLayout& cached = transfer.frame->get_cached_layout();
  const bool is_shareable = count == 1 && transfer.options.route.empty();
  if (is_shareable && cached.max_symbol_size == max_symbol_size && cached.may_pad == may_pad) {
    transfer.segments.emplace_back(cached.layout);
    return;
  }
  transfer.segments.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    const auto begin = static_cast<uint32_t>(info.size * index / count);
    const auto end = static_cast<uint32_t>(info.size * (index + 1) / count);
    auto layout = std::make_shared<SegmentLayout>(SegmentDescription{info, begin, end - begin, transfer.options.route},
                                                  max_symbol_size);
    if (may_pad && layout->get_symbol_size() >= max_symbol_size * 3 / 4) layout->pad_symbols(max_symbol_size);
    if (is_shareable) cached = {layout, max_symbol_size, may_pad};
    transfer.segments.emplace_back(std::move(layout));
  }
}

size_t FrameSender::send_symbols(TimePoint now, const TransferPointer& transfer, size_t allowance) {
  if (transfer->segments.empty()) create_segments(*transfer);
  size_t sent_bytes = 0;
  for (uint32_t segment_index = 0; segment_index < transfer->segments.size(); ++segment_index) {
    OutgoingSegment& segment = transfer->segments[segment_index];
    if (segment.get_pending_count() > 0 && !can_name_symbols(segment)) segment.restart_segment();
    for (std::optional<uint32_t> index = 0;
         sent_bytes < allowance && (index = segment.find_available_symbol(*transfer->frame, *index));) {
      send_symbol(now, transfer, segment_index, *index);
      sent_bytes += get_wire_size(segment);
    }
  }
  transfer->pending_bytes = get_pending_bytes(*transfer);
  if (sent_bytes < allowance) transfer->starved_size = transfer->frame->get_received_size();
  if (sent_bytes > 0) {
    last_symbol_time_ = now;
    last_frame_size_ = transfer->frame->get_info().size;
    path_.request_timer(get_ping_time());
  }
  return sent_bytes;
}

void FrameSender::send_symbol(TimePoint now, const TransferPointer& transfer, uint32_t segment_index,
                              uint32_t symbol_index) {
  OutgoingSegment& segment = transfer->segments[segment_index];
  const SegmentLayout& layout = segment.get_layout();
  const bool is_repair = segment.is_repair(symbol_index);
  const ByteSpan symbol = segment.take_symbol(*transfer->frame, symbol_index, symbol_buffer_);
  const uint64_t packet_number = path_.get_next_packet_number();
  if (!segment.first_packet_number) segment.first_packet_number = packet_number;
  const uint64_t distance = packet_number - *segment.first_packet_number;

  const auto header = encode_symbol_header({static_cast<uint32_t>(distance), layout.get_source_count(), symbol_index});
  path_.send_packet(now, is_repair ? TrafficKind::kRepair : TrafficKind::kPayload, header, symbol);
  const size_t wire_size = get_wire_size(segment);
  history_.add_symbol(now, packet_number, transfer, {segment_index, symbol_index, wire_size > kBaseMtu});
  const auto [begin, end] = layout.get_frame_range(is_repair ? 0 : symbol_index);
  repair_planner_.record_symbol(wire_size, is_repair ? 0 : end - begin);
  if (!is_repair && segment.get_unsent_source_count() == 0) {
    finish_sources(now, *transfer, segment);
    if (segment.spare_parity_count > 0) uplink_queue_.add_spare_parity(now, transfer);
  } else if (is_repair && symbol_index < layout.get_source_count()) {
    ++path_.get_context().statistics.retransmitted_packet_count;
    tail_ping_count_ = kLossyTailPingCount;
  }
}

bool FrameSender::send_spare_parity(TimePoint now, const TransferPointer& transfer, size_t allowance) {
  for (OutgoingSegment& segment : transfer->segments) {
    if (segment.spare_parity_count == 0 || !can_name_symbols(segment)) continue;
    const size_t wire_size = get_wire_size(segment);
    const auto count = static_cast<uint32_t>(std::clamp<size_t>(allowance / wire_size, 1, segment.spare_parity_count));
    segment.spare_parity_count -= count;
    segment.add_parity(*transfer->frame, count);
    repair_planner_.record_spare_parity(send_symbols(now, transfer, count * wire_size));
    break;
  }
  return std::ranges::any_of(transfer->segments, [this](const OutgoingSegment& segment) {
    return segment.spare_parity_count > 0 && can_name_symbols(segment);
  });
}

// A symbol header names its segment by the distance to the segment's first packet.
bool FrameSender::can_name_symbols(const OutgoingSegment& segment) const {
  return !segment.first_packet_number ||
         path_.get_next_packet_number() + SymbolSet().size() - *segment.first_packet_number <= kMaxPacketDistance;
}

void FrameSender::finish_sources(TimePoint now, Transfer& transfer, OutgoingSegment& segment) {
  const RepairPlanner::Plan plan = repair_planner_.plan_repair(now, transfer, segment.get_layout());
  segment.add_parity(*transfer.frame, plan.parity_count);
  segment.spare_parity_count = plan.spare_parity_count;
  if (plan.needs_tail_ping)
    tail_ping_count_ = now - repair_planner_.get_last_loss_time() < kRecentLossAge ? kLossyTailPingCount : 1;
  if (transfer.is_sent || std::ranges::any_of(transfer.segments, &OutgoingSegment::get_unsent_source_count)) return;
  transfer.is_sent = true;
  const uint32_t frame_size = transfer.frame->get_info().size;
  repair_planner_.record_sent_frame(now, frame_size);
  ++path_.get_context().statistics.sent_frame_count;
  path_.get_context().statistics.sent_frame_bytes += frame_size;
}

void FrameSender::send_padding(TimePoint now, size_t byte_count) {
  const size_t mtu = mtu_prober_.get_mtu();
  // A probe may overflow a queue, which drops the later packets of its trains whatever their size.
  if (mtu > kBaseMtu && byte_count > 0) history_.add_large_padding(now, path_.get_next_packet_number());
  for (size_t sent_bytes = 0; sent_bytes < byte_count; sent_bytes += mtu) path_.send_padding(now, mtu, false);
}

void FrameSender::receive_nack(TimePoint now, const NackChunk& nack) {
  path_.get_context().capacity.record_lost_packets(path_.get_id(), nack.first_packet_number, nack.packet_count);
  const std::vector<SentHistory::LostSymbol> lost_symbols = history_.take_lost_symbols(nack);
  if (history_.take_black_hole_signal()) mtu_prober_.restart_search(now);
  if (lost_symbols.empty()) return;
  path_.record_loss();
  repair_planner_.record_loss(now);
  if (path_.get_context().config.repair_policy == RepairPolicy::kFecOnly) return;
  for (const auto& [transfer, symbol] : lost_symbols) {
    if (!transfer || !transfer->frame) {
      path_.get_context().statistics.count_drop(DropCause::kRepairLate);
      continue;
    }
    OutgoingSegment& segment = transfer->segments[symbol.segment_index];
    segment.record_loss(symbol.symbol_index);
    if (segment.needs_retransmission()) retransmit_symbol(now, transfer, segment);
  }
}

void FrameSender::retransmit_symbol(TimePoint now, const TransferPointer& transfer, OutgoingSegment& segment) {
  TransportStatistics& statistics = path_.get_context().statistics;
  if (now + path_.get_estimate().one_way_delay > transfer->options.arrival_deadline) {
    return statistics.count_drop(DropCause::kRepairLate);
  }
  if (!repair_planner_.reserve_retransmission(get_wire_size(segment))) {
    return statistics.count_drop(DropCause::kRepairBudget);
  }
  segment.queue_retransmission();
  transfer->starved_size.reset();
  transfer->pending_bytes = get_pending_bytes(*transfer);
  if (!transfer->is_queued) get_queue().add_transfer(transfer);
  if (path_.is_local()) path_.request_timer(now);
}

void FrameSender::write_due_chunks(TimePoint now, ControlWriter& writer) {
  if (now < get_ping_time()) return;
  if (!writer.has_chunks()) writer.add_chunk(PingChunk{});
  if (tail_ping_count_ > 0) --tail_ping_count_;
}

TimePoint FrameSender::get_ping_time() const {
  const TimePoint control_time = path_.get_last_control_send_time();
  const Duration small_packet_interval = path_.is_local() ? kMaxLocalSmallPacketInterval : kMaxSmallPacketInterval;
  const TimePoint small_packet_time = last_symbol_time_ >= control_time ? control_time + small_packet_interval : kNever;
  if (tail_ping_count_ == 0) return small_packet_time;
  return std::min(small_packet_time, path_.get_last_send_time() + get_tail_ping_delay());
}

Duration FrameSender::get_tail_ping_delay() const {
  if (!path_.is_local() || last_symbol_time_ - repair_planner_.get_last_loss_time() <= kLocalLossTimeout)
    return kTailPingDelay;
  if (last_frame_size_ <= kMaxSmallFrameSize) return kSmallFramePingDelay;
  return path_.get_role() == Role::kViewer ? kViewerPingDelay : kTailPingDelay;
}

size_t FrameSender::get_wire_size(const OutgoingSegment& segment) const {
  return segment.get_layout().get_symbol_size() + kSymbolHeaderSize + path_.get_packet_overhead();
}

size_t FrameSender::get_pending_bytes(const Transfer& transfer) const {
  if (transfer.segments.empty()) {
    const size_t size = transfer.frame->get_info().size;
    return size + (((size / mtu_prober_.get_mtu()) + 1) * (kSymbolHeaderSize + path_.get_packet_overhead()));
  }
  size_t byte_count = 0;
  for (const OutgoingSegment& segment : transfer.segments) {
    byte_count += segment.get_pending_count() * get_wire_size(segment);
  }
  return byte_count;
}

}  // namespace viewcast
