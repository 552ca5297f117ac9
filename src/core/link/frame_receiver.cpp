#include "core/link/frame_receiver.h"

#include "core/link/erasure_code.h"

namespace viewcast {
namespace {

constexpr uint32_t kExtensionStepSize = 48 << 10;
// Bounds the work that a peer can cause with scattered segments. Loss alone stays far below it.
constexpr size_t kMaxRangeCount = 2048;

// A pooled buffer has left the CPU's cache. Its next bytes are fetched while the next packet is decrypted.
// GCC removes a call to a function that only prefetches, unless it has been inlined first.
[[gnu::always_inline]] inline void prefetch_range(const Frame& frame, SegmentLayout::Range range) {
  constexpr uint32_t kCacheLineSize = 64;
  constexpr uint32_t kMaxPrefetchSize = 1536;
  const uint32_t end = std::min(range.end, range.begin + kMaxPrefetchSize);
  for (uint32_t offset = range.begin; offset < end; offset += kCacheLineSize) {
    __builtin_prefetch(frame.get_bytes().data() + offset, 1);
  }
}

FrameInfo translate_frame_info(TimePoint now, const PeerPath& path, FrameInfo info) {
  const CapacityController& capacity = path.get_context().capacity;
  info.sender_stamp = {static_cast<uint32_t>(path.get_peer()), info.capture_time, info.clock_error};
  info.capture_time = capacity.to_local_time(path.get_id(), info.capture_time);
  info.clock_error = std::min(info.clock_error + capacity.get_clock_error(now, path.get_id()), kMaxClockError);
  return info;
}

}  // namespace

void FrameReceiver::receive_symbol(TimePoint now, uint64_t packet_number, ByteSpan packet) {
  TransportStatistics& statistics = path_.get_context().statistics;
  const auto header = decode_symbol_header(packet);
  if (!header || header->packet_distance > packet_number) return statistics.count_drop(DropCause::kPacketMalformed);
  const ByteSpan symbol = packet.subspan(kSymbolHeaderSize);
  Segment& segment =
      find_or_add_segment(now, packet_number - header->packet_distance, header->source_count, symbol.size());
  if (segment.source_count != header->source_count || segment.symbol_size != symbol.size()) {
    return statistics.count_drop(DropCause::kPacketMalformed);
  }
  if (segment.is_finished || segment.received[header->index]) return;
  add_symbol(now, segment, header->index, symbol);
  if (!segment.is_finished && segment.received_count == segment.source_count) {
    recover_segment(now, segment);
    finish_segment(segment);
  }
}

FrameReceiver::Segment& FrameReceiver::find_or_add_segment(TimePoint now, uint64_t id, uint32_t source_count,
                                                           uint32_t symbol_size) {
  if (last_segment_ != nullptr && last_segment_id_ == id) return *last_segment_;
  auto found = segments_.find(id);
  if (found == segments_.end()) {
    remove_expired_segments(now);
    while (segments_.size() >= kMaxSegmentCount || held_bytes_ > kMaxHeldBytes) remove_oldest_segment();
    found = segments_.emplace(id, Segment{now, source_count, symbol_size}).first;
  }
  last_segment_id_ = id;
  return *(last_segment_ = &found->second);
}

void FrameReceiver::add_symbol(TimePoint now, Segment& segment, uint32_t index, ByteSpan symbol) {
  if (index == 0 || (segment.layout && index < segment.source_count)) {
    write_source(now, segment, index, symbol);
  } else if (held_bytes_ <= kMaxHeldBytes) {
    segment.held_indexes.push_back(index);
    segment.held_symbols.insert(segment.held_symbols.end(), symbol.begin(), symbol.end());
    held_bytes_ += symbol.size();
  } else {
    return path_.get_context().statistics.count_drop(DropCause::kPacketUnknownFrame);
  }
  segment.received[index] = true;
  ++segment.received_count;
}

void FrameReceiver::write_source(TimePoint now, Segment& segment, uint32_t index, ByteSpan symbol) {
  if (index == 0) open_segment(now, segment, symbol);
  const FramePointer frame = segment.frame.lock();
  if (!frame || frame->is_complete() || frame->get_range_count() > kMaxRangeCount || !path_.is_open()) {
    return finish_segment(segment);
  }
  const uint32_t previous_size = frame->get_received_size();
  segment.layout->write_symbol(now, *frame, index, symbol);
  if (index + 1 < segment.source_count) prefetch_range(*frame, segment.layout->get_frame_range(index + 1));
  for (size_t position = 0; index == 0 && position < segment.held_indexes.size(); ++position) {
    const uint32_t held_index = segment.held_indexes[position];
    if (held_index >= segment.source_count) continue;
    segment.layout->write_symbol(now, *frame, held_index, segment.get_held_symbol(position));
  }
  if (frame->is_complete()) {
    finish_segment(segment);
    listener_.on_frame_completed(now, path_.get_peer(), frame);
  } else if (frame->get_received_size() / kExtensionStepSize != previous_size / kExtensionStepSize) {
    listener_.on_frame_extended(now, frame);
  }
}

// Sets segment.frame, unless the segment is of no use.
void FrameReceiver::open_segment(TimePoint now, Segment& segment, ByteSpan first_symbol) {
  LinkContext& context = path_.get_context();
  segment.layout = SegmentLayout::parse_first_symbol(first_symbol, segment.source_count);
  if (!segment.layout) return context.statistics.count_drop(DropCause::kPacketMalformed);
  const FrameInfo info = translate_frame_info(now, path_, segment.layout->get_description().frame);
  segment.is_rejected = !is_frame_accepted(now, segment, info);
  if (segment.is_rejected || !path_.is_open()) return;

  const ByteVector& route = segment.layout->get_description().route;
  if (const FrameStore::Entry* entry = context.store.find_entry(info)) {
    if (entry->size != info.size) return context.statistics.count_drop(DropCause::kPacketMalformed);
    segment.frame = entry->frame;
    if (const FramePointer frame = entry->frame; frame && frame->get_route().empty() && !route.empty()) {
      frame->set_route(route);
      listener_.on_route_added(now, frame);
    }
    return;
  }
  context.store.evict_frames(now);  // After a pause, one turn receives seconds of frames.
  const FramePointer frame = context.store.add_frame(info, now);
  frame->set_route(route);
  segment.frame = frame;
  listener_.on_frame_started(now, path_.get_peer(), frame);
  if (info.size == 0 && path_.is_open()) listener_.on_frame_completed(now, path_.get_peer(), frame);
}

bool FrameReceiver::is_frame_accepted(TimePoint now, const Segment& segment, const FrameInfo& info) {
  LinkContext& context = path_.get_context();
  if (info.capture_time + context.config.deadline < now) {
    if (segment.layout->get_description().offset == 0) context.statistics.count_drop(DropCause::kReceiveLate);
    return false;
  }
  if (segment.layout->get_description().length < info.size) {
    for (const auto& [id, other] : segments_) {
      if (&other == &segment || !other.layout) continue;
      const FrameInfo& other_info = other.layout->get_description().frame;
      if (other_info.track == info.track && other_info.frame_number == info.frame_number) return !other.is_rejected;
    }
  }
  if (listener_.accept_frame(now, path_.get_peer(), info)) return true;
  context.statistics.count_drop(DropCause::kReceiveRejected);
  return false;
}

void FrameReceiver::recover_segment(TimePoint now, Segment& segment) {
  std::array<const uint8_t*, kMaxSourceCount> sources{};
  std::vector<ParitySymbol> parities;
  for (size_t position = 0; position < segment.held_indexes.size(); ++position) {
    const uint32_t index = segment.held_indexes[position];
    const uint8_t* bytes = segment.get_held_symbol(position).data();
    if (index < segment.source_count) {
      sources[index] = bytes;
    } else {
      parities.push_back({index - segment.source_count, bytes});
    }
  }
  const FramePointer frame = segment.frame.lock();
  if (parities.empty() || (segment.layout && !frame)) return;
  std::array<ByteVector, 2> edge_buffers;
  for (uint32_t index = 0; frame && index < segment.source_count; ++index) {
    if (!segment.received[index]) continue;
    sources[index] = segment.layout->read_symbol(*frame, index, edge_buffers[index == 0 ? 0 : 1]).data();
  }

  const ByteVector recovered =
      recover_sources(std::span(sources).first(segment.source_count), parities, segment.symbol_size);
  path_.get_context().statistics.fec_recovered_packet_count += parities.size();
  for (uint32_t index = 0, offset = 0; index < segment.source_count && !segment.is_finished; ++index) {
    if (segment.received[index]) continue;
    write_source(now, segment, index, ByteSpan(recovered).subspan(offset, segment.symbol_size));
    offset += segment.symbol_size;
  }
}

void FrameReceiver::finish_segment(Segment& segment) {
  segment.is_finished = true;
  held_bytes_ -= segment.held_symbols.size();
  segment.held_symbols = ByteVector();
  segment.held_indexes.clear();
}

void FrameReceiver::remove_expired_segments(TimePoint now) {
  const TimePoint oldest_time = now - path_.get_context().config.deadline;
  while (!segments_.empty() && segments_.begin()->second.start_time < oldest_time) remove_oldest_segment();
}

void FrameReceiver::remove_oldest_segment() {
  Segment& segment = segments_.begin()->second;
  if (!segment.layout) {
    path_.get_context().statistics.count_drop(DropCause::kPacketUnknownFrame, segment.held_indexes.size());
  }
  finish_segment(segment);
  if (last_segment_ == &segment) last_segment_ = nullptr;
  segments_.erase(segments_.begin());
}

}  // namespace viewcast
