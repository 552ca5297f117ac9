// The frames of one camera that its active gateway has received completely and within the deadline.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

namespace viewcast {

struct FrameReceipt {
  // Past this, the range that was extended least recently is dropped. The camera reads a receipt after each frame.
  static constexpr size_t kMaxRangeCount = 32;

  // Consecutive values of FrameInfo::frame_number, modulo 2^32.
  struct Range {
    uint8_t layer = 0;
    uint32_t first_number = 0;
    uint32_t frame_count = 0;

    static auto tie_fields(auto& self) { return std::tie(self.layer, self.first_number, self.frame_count); }
  };

  std::vector<Range> ranges;

  void add_frame(uint8_t layer, uint32_t frame_number) {
    Range range{.layer = layer, .first_number = frame_number};
    const auto predecessor = std::ranges::find_if(ranges, [&](const Range& other) {
      return other.layer == layer && other.first_number + other.frame_count == frame_number;
    });
    if (predecessor != ranges.end()) {
      range = *predecessor;
      ranges.erase(predecessor);
    } else if (ranges.size() == kMaxRangeCount) {
      ranges.erase(ranges.begin());
    }
    ++range.frame_count;
    ranges.push_back(range);
  }

  [[nodiscard]] bool has_frame(uint8_t layer, uint32_t frame_number) const {
    return std::ranges::any_of(ranges, [&](const Range& range) {
      return range.layer == layer && frame_number - range.first_number < range.frame_count;
    });
  }

  static auto tie_fields(auto& self) { return std::tie(self.ranges); }
};

}  // namespace viewcast
