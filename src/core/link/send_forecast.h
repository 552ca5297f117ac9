// Predicts how many bytes a bottleneck sends late, given the frames that are queued and those still to be published.
//
// The bottleneck serves the job with the earliest due_time, which meets every due_time whenever any order can. The part
// of a job that has not left by its due_time is counted and discarded.
#pragma once

#include <vector>

#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

// One copy of one frame.
struct SendJob {
  PeerId peer = PeerId::kNone;
  TimePoint release_time;  // When its first byte can leave.
  TimePoint due_time;      // When its last byte must have left.
  double byte_count = 0;   // On the wire.
};

double count_late_bytes(std::vector<SendJob> jobs, BitRate rate);

// The jobs of one bottleneck, for comparing several small changes to them. Jobs whose times agree within kResolution
// are merged, so the cost of a comparison does not grow with the number of copies.
class SendForecast {
 public:
  static constexpr Duration kResolution = 1ms;

  explicit SendForecast(BitRate rate) : rate_(rate) {}

  // A job with a negative byte_count removes those bytes from an earlier job with the same times.
  void add_jobs(std::vector<SendJob> jobs);

  [[nodiscard]] double get_late_byte_count() const { return late_byte_count_; }

 private:
  BitRate rate_;
  std::vector<SendJob> jobs_;  // Sorted by release_time, then by due_time.
  double late_byte_count_ = 0;
};

}  // namespace viewcast
