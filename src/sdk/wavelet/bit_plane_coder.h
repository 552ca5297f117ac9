// Codes wavelet coefficients from their most significant bit plane down, so that every prefix is a coarser image.
//
// A coefficient is significant once its highest bit and its sign are coded. As in JPEG 2000, a plane has three passes,
// in the order of their gain per bit. Each covers all bands and components, the coarsest band first.
// 1. Significance: the candidates, which are the neighbours and the children of significant coefficients.
// 2. Refinement: one more bit of each coefficient that was significant before this plane.
// 3. Cleanup: all others. One symbol skips a block of 8 by 8 coefficients, or a quarter of one.
#pragma once

#include "sdk/wavelet/range_coder.h"
#include "sdk/wavelet/transform.h"

namespace viewcast::wavelet {

// By plane, from the last: the size of the shortest prefix that holds it.
using PlaneSizes = std::array<size_t, 8>;

// Coder is RangeEncoder or RangeDecoder. An object keeps only its buffers from call to call.
template <typename Coder>
class BitPlaneCoder {
 public:
  // Codes the integer parts of the transform's samples until `coder` is exhausted. A decoder overwrites the samples.
  // Depth has no bands below depth_level. An encoder truncates its stream after last_plane.
  PlaneSizes code_coefficients(Coder& coder, int depth_level, Transform& transform, int last_plane = 0);

 private:
  // In the masks of a block, bit 8 * row + column stands for a coefficient.
  struct BlockLayout {
    uint64_t mask = 0;
    uint32_t cell = 0;  // In the band's grid of blocks, which has a border of one block.
    uint16_t x = 0;
    uint16_t y = 0;
    std::array<uint32_t, 8> row_offsets{};  // Of each row's first sample.
  };
  struct BandLayout {
    std::vector<BlockLayout> blocks;  // Those that have a coefficient.
    ptrdiff_t grid_stride = 0;
    size_t cell_count = 0;
  };
  struct BlockState {
    uint64_t significant = 0;
    uint64_t candidates = 0;
    uint64_t remainder = 0;  // What the significance pass has left for the cleanup pass.
  };
  // The weighted count of a coefficient's significant neighbours in bits 0 to 4, and its sign in bits 6 and 7: 0 if
  // unknown, 1 if positive, 2 if negative. Unlike uint8_t, this type cannot alias the coder's other state.
  using Neighborhood = char8_t;
  struct Coefficient {
    Neighborhood* neighborhood;
    uint32_t offset;
    uint32_t magnitude;  // The bits that are coded so far.
  };
  struct Models {
    std::array<BitModel, 11> significance;
    std::array<std::array<BitModel, 9>, 3> sign;
    std::array<BitModel, 2> refinement;
    std::array<BitModel, 2> block;
    std::array<BitModel, 2> quarter;
  };
  // One component of one band.
  struct BandState {
    const BandLayout* layout = nullptr;
    BandState* child = nullptr;
    Models* models = nullptr;
    ptrdiff_t row_stride = 0;  // Of `neighborhoods`.
    int component = 0;
    int orientation = 0;
    int plane_count = 0;                      // In a decoder: 0 until the band's highest plane.
    std::vector<BlockState> blocks;           // By cell.
    std::vector<Neighborhood> neighborhoods;  // By row and column of the grid's coefficients.
    std::vector<uint32_t> block_magnitudes;   // In an encoder: the bitwise or of each block's magnitudes.
    std::vector<Coefficient> coefficients;    // The significant ones, in the order of their coding.
    // These count from the start of `coefficients`.
    size_t old_count = 0;      // Significant before this plane.
    size_t older_count = 0;    // Significant before the previous plane.
    size_t refined_count = 0;  // Refined in this plane.
  };
  // What the innermost loops read, by value, so that it stays in registers.
  struct BlockView {
    const BlockLayout& layout;
    Models& models;
    Neighborhood* neighborhoods;  // Of the top left coefficient.
    ptrdiff_t row_stride;
  };

  static BlockView view_block(BandState& band, const BlockLayout& block);
  static void plan_blocks(const Band& band, BandLayout& layout);
  static uint32_t get_offset(const BlockLayout& block, int index);
  [[gnu::always_inline]] static void mark_neighbors(BandState& band, const BlockLayout& block, int index,
                                                    Neighborhood* neighborhood);
  void reset_bands(int depth_level);
  void measure_band(BandState& band);
  [[nodiscard]] uint32_t get_magnitude(const BandState& band, uint32_t offset) const;
  // Returns whether the coefficient has become significant.
  [[gnu::always_inline]] bool code_significance(Coder& coder, BandState& band, const BlockView& view, int index);
  // These take and return the coder by value, so that it stays in registers.
  [[gnu::noinline]] Coder code_candidates(Coder coder, BandState& band);
  Coder code_refinements(Coder coder, BandState& band);
  Coder code_remainder(Coder coder, BandState& band);
  void reconstruct_band(const BandState& band);

  std::span<Sample> samples_;
  int plane_ = 0;
  std::array<BandLayout, kBandCount> layouts_;
  std::array<std::array<BandState, kComponentCount>, kBandCount> states_;
  std::vector<BandState*> coded_bands_;
  std::array<std::array<Models, 3>, 3> models_;  // By luma, chroma or depth, and by level.
};

extern template class BitPlaneCoder<RangeEncoder>;
extern template class BitPlaneCoder<RangeDecoder>;

}  // namespace viewcast::wavelet
