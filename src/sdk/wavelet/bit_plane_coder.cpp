#include "sdk/wavelet/bit_plane_coder.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace viewcast::wavelet {
namespace {

constexpr int kPlaneCountBits = 5;
constexpr float kMaxMagnitude = 1 << 30;
constexpr int kSignShift = 6;
// Where a coefficient is reconstructed in its interval. Small magnitudes are more frequent than large ones.
constexpr float kUnrefinedFraction = 0.4F;
constexpr float kRefinedFraction = 0.47F;

// By the weighted count of significant neighbours, which is at most 21.
constexpr std::array<uint8_t, 22> kSignificanceContexts{0, 1, 2, 3, 4, 5, 6,  6,  7,  7,  8,
                                                        8, 8, 9, 9, 9, 9, 10, 10, 10, 10, 10};
constexpr std::array<uint8_t, kComponentCount> kModelClasses{0, 1, 1, 2};
constexpr std::array<uint64_t, 4> kQuarters{0x0f0f0f0f, 0xf0f0f0f0, 0x0f0f0f0f00000000, 0xf0f0f0f000000000};

// The baseline x86-64 has no instruction for this.
constexpr std::array<uint8_t, 256> kBitCounts = [] {
  std::array<uint8_t, 256> counts{};
  for (unsigned byte = 0; byte < counts.size(); ++byte) counts[byte] = static_cast<uint8_t>(std::popcount(byte));
  return counts;
}();

// The 3 by 3 neighbourhood of a coefficient covers up to four blocks.
struct NeighborMasks {
  std::array<std::array<uint64_t, 2>, 2> masks{};  // By whether the block is in another row, and in another column.
  int column_step = 0;
  int row_step = 0;
};
constexpr std::array<NeighborMasks, 64> kNeighborMasks = [] {
  std::array<NeighborMasks, 64> table{};
  for (int index = 0; index < 64; ++index) {
    const int column = index % 8;
    const int row = index / 8;
    table[index].column_step = column < 4 ? -1 : 1;
    table[index].row_step = row < 4 ? -1 : 1;
    for (int y = row - 1; y <= row + 1; ++y) {
      for (int x = column - 1; x <= column + 1; ++x)
        table[index].masks[y >> 3 & 1][x >> 3 & 1] |= uint64_t{1} << ((8 * (y & 7)) + (x & 7));
    }
  }
  return table;
}();

constexpr ptrdiff_t get_neighborhood_index(ptrdiff_t row_stride, int x, int y) {
  return (row_stride * (y + 8)) + x + 8;
}

}  // namespace

template <typename Coder>
PlaneSizes BitPlaneCoder<Coder>::code_coefficients(Coder& coder, int depth_level, Transform& transform,
                                                   int last_plane) {
  samples_ = transform.get_samples();
  for (int index = 0; index < kBandCount; ++index) plan_blocks(transform.get_bands()[index], layouts_[index]);
  reset_bands(depth_level);
  plane_ =
      coder.code_integer(std::ranges::max(coded_bands_, {}, &BandState::plane_count)->plane_count, kPlaneCountBits);
  BitModel first_plane_model;
  std::vector<BandState*> active_bands;
  PlaneSizes plane_sizes;
  plane_sizes.fill(coder.get_required_size());
  while (plane_ > 0 && !coder.is_exhausted()) {
    if (plane_ <= last_plane) coder.truncate_stream();
    --plane_;
    active_bands.clear();
    for (BandState* band : coded_bands_) {
      if (band->plane_count <= plane_ + 1 && coder.code_flag(first_plane_model, band->plane_count > plane_))
        band->plane_count = plane_ + 1;
      if (band->plane_count > plane_) active_bands.push_back(band);
      band->older_count = std::exchange(band->old_count, band->coefficients.size());
    }
    for (BandState* band : active_bands) coder = code_candidates(coder, *band);
    for (BandState* band : active_bands) coder = code_refinements(coder, *band);
    for (BandState* band : active_bands) coder = code_remainder(coder, *band);
    if (plane_ >= last_plane)
      std::fill_n(plane_sizes.begin(), std::min<size_t>(plane_ + 1, plane_sizes.size()), coder.get_required_size());
  }
  if constexpr (!Coder::kIsEncoder) {
    std::ranges::fill(samples_, Sample{});
    for (const BandState* band : coded_bands_) reconstruct_band(*band);
  }
  return plane_sizes;
}

template <typename Coder>
void BitPlaneCoder<Coder>::plan_blocks(const Band& band, BandLayout& layout) {
  const BitImage& mask = band.mask;
  layout.grid_stride = ((mask.get_width() + 7) / 8) + 2;
  layout.cell_count = layout.grid_stride * (((mask.get_height() + 7) / 8) + 2);
  layout.blocks.clear();
  uint32_t offset = band.offset;
  for (int y = 0; y < mask.get_height(); y += 8) {
    const size_t first_block = layout.blocks.size();
    for (int x = 0; x < mask.get_width(); x += 8) {
      uint64_t bits = 0;
      for (int row = 0; row < 8; ++row) bits |= uint64_t{mask.get_byte(x, y + row)} << (8 * row);
      if (bits == 0) continue;
      layout.blocks.push_back({.mask = bits,
                               .cell = static_cast<uint32_t>((((y / 8) + 1) * layout.grid_stride) + (x / 8) + 1),
                               .x = static_cast<uint16_t>(x),
                               .y = static_cast<uint16_t>(y)});
    }
    for (int row = 0; row < 8; ++row) {
      for (BlockLayout& block : std::span(layout.blocks).subspan(first_block))
        block.row_offsets[row] = std::exchange(offset, offset + kBitCounts[block.mask >> (8 * row) & 0xff]);
    }
  }
}

template <typename Coder>
void BitPlaneCoder<Coder>::reset_bands(int depth_level) {
  models_ = {};
  coded_bands_.clear();
  for (int index = kBandCount - 1; index >= 0; --index) {
    const int level = index / 3;
    for (int component = 0; component < (level < depth_level ? kDepthComponent : kComponentCount); ++component) {
      BandState& band = states_[index][component];
      band.layout = &layouts_[index];
      band.row_stride = 8 * band.layout->grid_stride;
      band.child = level > 0 && level < kLevelCount ? &states_[index - 3][component] : nullptr;
      if (component == kDepthComponent && level == depth_level) band.child = nullptr;
      band.models = &models_[kModelClasses[component]][std::min(level, 2)];
      band.component = component;
      band.orientation = index % 3;
      band.plane_count = 0;
      band.blocks.assign(band.layout->cell_count, {});
      band.neighborhoods.assign(64 * band.layout->cell_count, 0);
      band.coefficients.clear();
      band.old_count = 0;
      if constexpr (Coder::kIsEncoder) measure_band(band);
      coded_bands_.push_back(&band);
    }
  }
}

template <typename Coder>
void BitPlaneCoder<Coder>::measure_band(BandState& band) {
  band.block_magnitudes.resize(band.blocks.size());
  for (const BlockLayout& block : band.layout->blocks) {
    uint32_t bits = 0;
    for (int row = 0; row < 8; ++row) {
      const uint32_t end = block.row_offsets[row] + kBitCounts[block.mask >> (8 * row) & 0xff];
      for (uint32_t offset = block.row_offsets[row]; offset < end; ++offset) bits |= get_magnitude(band, offset);
    }
    band.block_magnitudes[block.cell] = bits;
    band.plane_count = std::max(band.plane_count, 32 - std::countl_zero(bits));
  }
}

template <typename Coder>
inline uint32_t BitPlaneCoder<Coder>::get_offset(const BlockLayout& block, int index) {
  return block.row_offsets[index >> 3] + kBitCounts[block.mask >> (index & 56) & ((1U << (index & 7)) - 1)];
}

template <typename Coder>
inline uint32_t BitPlaneCoder<Coder>::get_magnitude(const BandState& band, uint32_t offset) const {
  if constexpr (!Coder::kIsEncoder) return 0;
  return static_cast<uint32_t>(std::min(std::abs(samples_[offset][band.component]), kMaxMagnitude));
}

template <typename Coder>
inline void BitPlaneCoder<Coder>::mark_neighbors(BandState& band, const BlockLayout& block, int index,
                                                 Neighborhood* neighborhood) {
  const ptrdiff_t stride = band.row_stride;
  // The neighbours along the edges that the band responds to count double.
  const int row_weight = band.orientation == 0 ? 4 : 2;
  const int column_weight = band.orientation == 1 ? 4 : 2;
  for (const ptrdiff_t side : {-1, 1}) {
    neighborhood[side] += row_weight;
    neighborhood[side * stride] += column_weight;
    ++neighborhood[side - stride];
    ++neighborhood[side + stride];
  }
  const NeighborMasks& neighbors = kNeighborMasks[index];
  BlockState* states = &band.blocks[block.cell];
  for (const auto& masks : neighbors.masks) {
    states->candidates |= masks[0];
    states[neighbors.column_step].candidates |= masks[1];
    states += neighbors.row_step * (stride >> 3);
  }
  if (band.child == nullptr) return;
  const int x = block.x + (index & 7);
  const int y = block.y + (index >> 3);
  const ptrdiff_t child_stride = band.child->row_stride;
  Neighborhood* children = &band.child->neighborhoods[get_neighborhood_index(child_stride, 2 * x, 2 * y)];
  for (const ptrdiff_t column : {0, 1}) {
    ++children[column];
    ++children[column + child_stride];
  }
  band.child->blocks[(((y >> 2) + 1) * (child_stride >> 3)) + (x >> 2) + 1].candidates |=
      uint64_t{0x303} << ((16 * (y & 3)) + (2 * (x & 3)));
}

template <typename Coder>
inline bool BitPlaneCoder<Coder>::code_significance(Coder& coder, BandState& band, const BlockView& view, int index) {
  Neighborhood* neighborhood = view.neighborhoods + ((index >> 3) * view.row_stride) + (index & 7);
  const bool is_significant = Coder::kIsEncoder && get_magnitude(band, get_offset(view.layout, index)) >> plane_ != 0;
  if (!coder.code_flag(view.models.significance[kSignificanceContexts[*neighborhood]], is_significant) ||
      coder.is_exhausted()) {
    return false;
  }
  const uint32_t offset = get_offset(view.layout, index);
  const int context = (3 * (neighborhood[-1] >> kSignShift)) + (neighborhood[-view.row_stride] >> kSignShift);
  const uint32_t sign = coder.code_bit(view.models.sign[band.orientation][context],
                                       Coder::kIsEncoder && samples_[offset][band.component] < 0);
  *neighborhood |= (sign + 1) << kSignShift;
  band.blocks[view.layout.cell].significant |= uint64_t{1} << index;
  band.coefficients.push_back({neighborhood, offset, 1U << plane_});
  mark_neighbors(band, view.layout, index, neighborhood);
  return true;
}

template <typename Coder>
inline auto BitPlaneCoder<Coder>::view_block(BandState& band, const BlockLayout& block) -> BlockView {
  return {block, *band.models, &band.neighborhoods[get_neighborhood_index(band.row_stride, block.x, block.y)],
          band.row_stride};
}

template <typename Coder>
Coder BitPlaneCoder<Coder>::code_candidates(Coder coder, BandState& band) {
  for (const BlockLayout& block : band.layout->blocks) {
    BlockState& state = band.blocks[block.cell];
    uint64_t remaining_bits = block.mask & ~state.significant;
    if (uint64_t pending_bits = remaining_bits & state.candidates) {
      if (coder.is_exhausted()) break;
      const BlockView view = view_block(band, block);
      do {
        const int index = std::countr_zero(pending_bits);
        remaining_bits ^= pending_bits & -pending_bits;
        pending_bits &= pending_bits - 1;
        if (code_significance(coder, band, view, index)) pending_bits = remaining_bits & state.candidates;
      } while (pending_bits != 0);
    }
    state.remainder = remaining_bits;
  }
  return coder;
}

template <typename Coder>
Coder BitPlaneCoder<Coder>::code_refinements(Coder coder, BandState& band) {
  const ptrdiff_t stride = band.row_stride;
  size_t index = 0;
  for (const bool is_first : {false, true}) {
    BitModel model = band.models->refinement[is_first ? 0 : 1];
    for (const size_t end = is_first ? band.old_count : band.older_count; index < end && !coder.is_exhausted();
         ++index) {
      Coefficient& coefficient = band.coefficients[index];
      const bool bit = (get_magnitude(band, coefficient.offset) >> plane_ & 1) != 0;
      coefficient.magnitude |= coder.code_bit(model, bit) << plane_;
      if (!is_first) continue;
      for (const ptrdiff_t side : {-1, 1}) {
        ++coefficient.neighborhood[side];
        ++coefficient.neighborhood[side * stride];
      }
    }
    band.models->refinement[is_first ? 0 : 1] = model;
  }
  band.refined_count = index;
  return coder;
}

template <typename Coder>
Coder BitPlaneCoder<Coder>::code_remainder(Coder coder, BandState& band) {
  for (const BlockLayout& block : band.layout->blocks) {
    if (coder.is_exhausted()) break;
    const BlockState& state = band.blocks[block.cell];
    const uint64_t pending_bits = state.remainder;
    if (pending_bits == 0) continue;
    uint64_t new_bits = 0;
    if (Coder::kIsEncoder && (band.block_magnitudes[block.cell] >> plane_ & 1) != 0) {
      visit_bits(pending_bits, [&](int index) {
        new_bits |= uint64_t{get_magnitude(band, get_offset(block, index)) >> plane_} << index;
      });
    }
    if (!coder.code_flag(band.models->block[state.candidates != 0 ? 1 : 0], new_bits != 0)) continue;
    for (const uint64_t quarter : kQuarters) {
      BitModel& model = band.models->quarter[(state.candidates & quarter) != 0 ? 1 : 0];
      if ((pending_bits & quarter) == 0 || !coder.code_flag(model, (new_bits & quarter) != 0)) continue;
      const BlockView view = view_block(band, block);
      for (uint64_t bits = pending_bits & quarter; bits != 0; bits &= bits - 1)
        code_significance(coder, band, view, std::countr_zero(bits));
    }
  }
  return coder;
}

template <typename Coder>
void BitPlaneCoder<Coder>::reconstruct_band(const BandState& band) {
  const auto interval = static_cast<float>(1U << plane_);
  for (size_t index = 0; index < band.coefficients.size(); ++index) {
    const Coefficient& coefficient = band.coefficients[index];
    const float fraction =
        index < std::max(band.older_count, band.refined_count) ? kRefinedFraction : kUnrefinedFraction;
    const bool lacks_last_plane = index >= band.refined_count && index < band.old_count;
    const auto sign = static_cast<float>(3 - (2 * (*coefficient.neighborhood >> kSignShift)));
    samples_[coefficient.offset][band.component] =
        sign * (static_cast<float>(coefficient.magnitude) + (fraction * (lacks_last_plane ? 2 * interval : interval)));
  }
}

template class BitPlaneCoder<RangeEncoder>;
template class BitPlaneCoder<RangeDecoder>;

}  // namespace viewcast::wavelet
