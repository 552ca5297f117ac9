// What further traffic on a path would displace, as a function of its rate, in the compact form that offers carry.
#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "core/base/units.h"

namespace viewcast {

inline constexpr float kInfiniteCost = 1e9;

// A non-negative number on a logarithmic scale, rounded down by at most 9%, so that noise causes no message.
class CoarseNumber {
 public:
  static constexpr float kMaxRoundingFactor = 1.1F;

  CoarseNumber() = default;
  explicit CoarseNumber(double number);
  [[nodiscard]] float get_value() const;

  auto operator<=>(const CoarseNumber&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.code_); }

 private:
  uint16_t code_ = 0;
};

// The middle of the CoarseNumber step that holds `rate`.
inline BitRate round_rate(BitRate rate) {
  return BitRate::from_mbps(CoarseNumber(rate.to_mbps()).get_value() * (1 + CoarseNumber::kMaxRoundingFactor) / 2);
}

// Capacity that a bid of more than `density` per Mbit/s obtains.
struct Supply {
  float density = 0;
  BitRate rate;
};

class PriceCurve {
 public:
  static constexpr size_t kMaxStepCount = 8;

  PriceCurve() = default;
  // Traffic needs both `uplink` and `link`, each sorted by rising density. Rates are resolved to 1% of `capacity`.
  PriceCurve(std::span<const Supply> uplink, std::span<const Supply> link, BitRate capacity);

  // The density to exceed in order to obtain capacity_share. The last step has no end.
  [[nodiscard]] float get_price(double capacity_share) const;
  [[nodiscard]] bool is_valid() const { return steps_.size() <= kMaxStepCount; }

  bool operator==(const PriceCurve&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.steps_); }

 private:
  struct Step {
    uint8_t start_percent = 0;
    CoarseNumber price;

    bool operator==(const Step&) const = default;
    static auto tie_fields(auto& self) { return std::tie(self.start_percent, self.price); }
  };

  std::vector<Step> steps_;  // Capacity before the first is spare.
};

}  // namespace viewcast
