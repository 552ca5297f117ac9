// Measures the share of the latest ranking's weight that the application has got, for the viewer's report.
//
// The frame of a stream with the ticks' rate counts for its instant. That of a slower camera, or of a slow space,
// counts for its mean period, during which the application keeps it.
#pragma once

#include "core/playout/playout_stream.h"

namespace viewcast {

class QualityMeter {
 public:
  explicit QualityMeter(const PlayoutSettings& settings) : settings_(settings) {}

  // frames[index] is of delivered[index].
  void record_instant(TimePoint now, std::span<const PlayoutFrame> frames, PlayoutStreams delivered,
                      PlayoutStreams live_streams);
  // Returns the mean, from 0 to 1, since the last call at start_time.
  double take_quality(TimePoint now, TimePoint start_time);

 private:
  struct KeptFrame {
    double quality = 0;
    TimePoint end_time;
  };

  void integrate_until(TimePoint now);

  const PlayoutSettings& settings_;
  // These two are of the frames that count for an instant, and the rest of those that count for a period.
  int instant_count_ = 0;
  double quality_sum_ = 0;
  std::vector<KeptFrame> kept_frames_;
  double quality_integral_s_ = 0;
  TimePoint integration_time_ = kDistantPast;
};

}  // namespace viewcast
