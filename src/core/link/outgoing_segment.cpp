#include "core/link/outgoing_segment.h"

#include "core/base/error.h"
#include "core/link/erasure_code.h"

namespace viewcast {

OutgoingSegment::OutgoingSegment(std::shared_ptr<const SegmentLayout> layout)
    : layout_(std::move(layout)),
      pending_(~SymbolSet() >> (SymbolSet().size() - layout_->get_source_count())),
      symbol_count_(layout_->get_source_count()),
      pending_count_(symbol_count_),
      unsent_source_count_(symbol_count_) {}

std::optional<uint32_t> OutgoingSegment::find_available_symbol(const Frame& frame, uint32_t first_index) const {
  if (pending_count_ == 0) return std::nullopt;
  for (uint32_t index = std::max(first_index, first_pending_index_); index < symbol_count_; ++index) {
    if (!pending_[index]) continue;
    if (frame.is_complete() || is_repair(index)) return index;
    const auto [begin, end] = layout_->get_frame_range(index);
    if (end > frame.get_received_end()) break;
    if (frame.has_range(begin, end)) return index;
  }
  return std::nullopt;
}

ByteSpan OutgoingSegment::take_symbol(const Frame& frame, uint32_t index, ByteVector& buffer) {
  if (!is_repair(index)) --unsent_source_count_;
  was_sent_[index] = true;
  pending_[index] = false;
  --pending_count_;
  while (first_pending_index_ < symbol_count_ && !pending_[first_pending_index_]) ++first_pending_index_;
  if (index < layout_->get_source_count()) return layout_->read_symbol(frame, index, buffer);
  const size_t size = layout_->get_symbol_size();
  return ByteSpan(parity_).subspan((index - layout_->get_source_count()) * size, size);
}

void OutgoingSegment::add_parity(const Frame& frame, uint32_t parity_count) {
  if (parity_count == 0) return;
  std::array<const uint8_t*, kMaxSourceCount> sources;
  std::array<ByteVector, 2> edge_buffers;
  for (uint32_t index = 0; index < layout_->get_source_count(); ++index) {
    sources[index] = layout_->read_symbol(frame, index, edge_buffers[index == 0 ? 0 : 1]).data();
  }
  const uint32_t row_count = symbol_count_ - layout_->get_source_count() + parity_count;
  parity_ = encode_parity(std::span(sources).first(layout_->get_source_count()), layout_->get_symbol_size(), row_count);
  for (uint32_t row = 0; row < parity_count; ++row) add_pending_symbol(symbol_count_++);
}

void OutgoingSegment::record_loss(uint32_t index) {
  if (!was_sent_[index] || pending_[index] || lost_sources_[index]) return;  // From before the segment started anew.
  ++deficit_;
  if (index < layout_->get_source_count()) lost_sources_[index] = true;
}

void OutgoingSegment::queue_retransmission() {
  VIEWCAST_ASSERT(lost_sources_.any());
  uint32_t index = 0;
  while (!lost_sources_[index]) ++index;
  lost_sources_[index] = false;
  add_pending_symbol(index);
}

void OutgoingSegment::add_pending_symbol(uint32_t index) {
  pending_[index] = true;
  first_pending_index_ = std::min(first_pending_index_, index);
  ++pending_count_;
  --deficit_;
}

}  // namespace viewcast
