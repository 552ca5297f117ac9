// The rate of control traffic, which frames cannot use. The result changes only in steps, so that it moves no stream.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/capacity/estimator_parameters.h"

namespace viewcast {

class ControlMeter {
 public:
  void record_packet(TimePoint now, size_t wire_size, BitRate capacity) {
    byte_count_ += static_cast<double>(wire_size);
    if (now - start_time_ < kIdleTimeout) return;
    const BitRate rate = BitRate::from_transfer(byte_count_, now - start_time_);
    mean_rate_ += (rate - mean_rate_) * kGain;
    if (std::abs((mean_rate_ - reported_rate_) / capacity) > kRateResolution) reported_rate_ = mean_rate_;
    start_time_ = now;
    byte_count_ = 0;
  }

  // For a gateway that takes over, and has not yet sent what its predecessor did.
  void set_rate(BitRate rate) { mean_rate_ = reported_rate_ = rate; }

  [[nodiscard]] BitRate get_net_capacity(BitRate capacity) const {
    return std::max(capacity - reported_rate_, capacity / 2);
  }
  [[nodiscard]] BitRate get_rate() const { return reported_rate_; }

 private:
  static constexpr double kGain = 0.2;
  TimePoint start_time_ = kDistantPast;
  double byte_count_ = 0;
  BitRate mean_rate_;
  BitRate reported_rate_;
};

}  // namespace viewcast
