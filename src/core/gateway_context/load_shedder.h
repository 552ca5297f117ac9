// What a gateway sheds while its event loop has too little CPU time.
//
// A busy loop is still in time, because its batches grow. It is overloaded once its turns are long, and it or its
// shared cores have no idle time. Without the ControlThrottle, the first step takes a second of overload, so a stall
// sheds nothing. The steps are:
//  1. probes to other sites, prefetches and retained streams;
//  2. the upper layers of its viewers' streams, from the lowest rank up;
//  3. relaying for other sites;
//  4. the low ranks, except layer 0 of the top rank.
// Steps 3 and 4 remove whole streams from views, so they need much longer turns. The steps are undone in reverse order.
// A throttled loop that waits for a core for much of the time skips ahead to the upper layers of two ranks.
// See journal/cpu-model.md.
#pragma once

#include "core/base/cpu_load.h"
#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

class LoadShedder {
 public:
  // The loop has chosen to wait for min_interval.
  void record_turn(TimePoint now, Duration min_interval = {});
  // Call it every Gateway::kLoadInterval.
  void record_load(const CpuLoad& load, bool is_throttled = false);

  [[nodiscard]] bool is_shedding() const { return level_ > 0; }
  [[nodiscard]] bool is_relaying_allowed() const;
  // The first refused layer of the stream at rank_index of a ranking, or kMaxLayerCount.
  [[nodiscard]] uint8_t get_layer_limit(size_t rank_index) const;

 private:
  size_t level_ = 0;
  TimePoint turn_time_ = kNever;
  Duration max_turn_interval_{};  // Since the last record_load.
  int overloaded_sample_count_ = 0;
  int relaxed_sample_count_ = 0;
};

}  // namespace viewcast
