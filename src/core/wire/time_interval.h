// A range that contains a time, or the offset between two clocks.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace viewcast {

struct TimeInterval {
  Duration minimum{};
  Duration maximum{};

  static TimeInterval from_middle(Duration middle, Duration error) { return {middle - error, middle + error}; }

  [[nodiscard]] Duration get_middle() const { return minimum + ((maximum - minimum) / 2); }
  [[nodiscard]] Duration get_error() const { return maximum - get_middle(); }
  [[nodiscard]] bool contains(const TimeInterval& other) const {
    return minimum <= other.minimum && other.maximum <= maximum;
  }
  [[nodiscard]] TimeInterval compute_hull(const TimeInterval& other) const {
    return {std::min(minimum, other.minimum), std::max(maximum, other.maximum)};
  }
  // Of two disjoint intervals either may be the true one, so the result then spans both.
  [[nodiscard]] TimeInterval intersect(const TimeInterval& other) const {
    if (!overlaps(other)) return compute_hull(other);
    return {std::max(minimum, other.minimum), std::min(maximum, other.maximum)};
  }
  bool operator==(const TimeInterval&) const = default;
  TimeInterval operator+(const TimeInterval& other) const { return {minimum + other.minimum, maximum + other.maximum}; }
  TimeInterval operator-(const TimeInterval& other) const { return {minimum - other.maximum, maximum - other.minimum}; }
  [[nodiscard]] bool overlaps(const TimeInterval& other) const {
    return minimum <= other.maximum && other.minimum <= maximum;
  }
  // An estimate inside the interval is kept. One outside is mirrored at the edge, at most to the middle: the farther
  // off it is, the less it says about the offset. The result is continuous in `estimate`, so it needs no hysteresis.
  [[nodiscard]] Duration confine_estimate(Duration estimate) const {
    if (estimate < minimum) return std::min(get_middle(), minimum + (minimum - estimate));
    if (estimate > maximum) return std::max(get_middle(), maximum - (estimate - maximum));
    return estimate;
  }
};

}  // namespace viewcast
