#include "core/link/segment_format.h"

#include "core/base/error.h"
#include "core/wire/codec.h"

namespace viewcast {

SegmentLayout::SegmentLayout(const SegmentDescription& description, size_t max_symbol_size)
    : description_(description) {
  description_.air_mark = (uint64_t{description.frame.off_digest} << 1) | (description.frame.is_private ? 1U : 0U);
  MessageWriter writer;
  writer.write(description_);
  const ByteSpan bytes = writer.get_bytes();
  const size_t total_size = bytes.size() + description.length;
  description_size_ = bytes.size();
  source_count_ = divide_rounding_up(total_size, max_symbol_size);
  symbol_size_ = divide_rounding_up(total_size, source_count_);
  VIEWCAST_ASSERT(bytes.size() <= kMaxDescriptionSize && source_count_ <= kMaxSourceCount);
  std::ranges::copy(bytes, description_bytes_.begin());
}

std::optional<SegmentLayout> SegmentLayout::parse_first_symbol(ByteSpan first_symbol, uint32_t source_count) {
  const ByteSpan prefix = first_symbol.first(std::min(first_symbol.size(), kMaxDescriptionSize));
  SegmentLayout layout;
  MessageReader reader(prefix);
  reader.read(layout.description_);
  auto& [frame, offset, length, route, air_mark] = layout.description_;
  frame.is_private = (air_mark & 1U) != 0;
  frame.off_digest = static_cast<uint32_t>(air_mark >> 1);
  if (!reader.is_valid() || frame.size > kMaxFrameSize || uint64_t{offset} + length > frame.size) return std::nullopt;
  if (!is_valid_clock_error(frame.clock_error) || route.size() > kMaxRouteSize) return std::nullopt;

  layout.description_size_ = prefix.size() - reader.get_remaining_size();
  layout.source_count_ = source_count;
  layout.symbol_size_ = first_symbol.size();
  if (divide_rounding_up(layout.description_size_ + length, first_symbol.size()) != source_count) return std::nullopt;
  std::ranges::copy(prefix, layout.description_bytes_.begin());
  return layout;
}

ByteSpan SegmentLayout::read_symbol(const Frame& frame, uint32_t index, ByteVector& buffer) const {
  const auto [begin, end] = get_frame_range(index);
  const ByteSpan bytes = frame.get_bytes().subspan(begin, end - begin);
  if (bytes.size() == symbol_size_) return bytes;
  buffer.assign(description_bytes_.begin(), description_bytes_.begin() + (index == 0 ? description_size_ : 0));
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
  buffer.resize(symbol_size_);
  return buffer;
}

void SegmentLayout::write_symbol(TimePoint now, Frame& frame, uint32_t index, ByteSpan symbol) const {
  const auto [begin, end] = get_frame_range(index);
  frame.write_bytes(now, begin, symbol.subspan(index == 0 ? description_size_ : 0, end - begin));
}

}  // namespace viewcast
