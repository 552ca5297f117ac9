#include "core/playout/quality_meter.h"

#include <algorithm>
#include <utility>

namespace viewcast {

void QualityMeter::record_instant(TimePoint now, std::span<const PlayoutFrame> frames, PlayoutStreams delivered,
                                  PlayoutStreams live_streams) {
  integrate_until(now);
  double total_weight = 0;
  for (const PlayoutStream* stream : live_streams) total_weight += stream->buffer.get_weight();
  bool is_counted = false;
  for (size_t index = 0; index < frames.size(); ++index) {
    const StreamBuffer& buffer = delivered[index]->buffer;
    if (!buffer.is_ranked()) continue;
    const double quality = buffer.get_weight() * buffer.get_utility(frames[index].get_layer_count()) / total_weight;
    // For uneven captures, get_period() is the shortest interval. The source measures the mean, before any loss.
    const Duration period = std::max(buffer.get_period(), buffer.get_base_track().get_descriptor().period);
    if (settings_.is_slower(period, settings_.tick_period) || buffer.get_timeout_extension() > 0us) {
      kept_frames_.push_back({.quality = quality, .end_time = now + std::max(period, settings_.tick_period)});
    } else {
      quality_sum_ += quality;
      is_counted = true;
    }
  }
  instant_count_ += is_counted ? 1 : 0;
}

double QualityMeter::take_quality(TimePoint now, TimePoint start_time) {
  integrate_until(now);
  const double duration_s = to_seconds(now - start_time);
  // An interval holds a whole number of instants, so one tick more or less is not a loss.
  const double tick_count = std::max({1.0, static_cast<double>(std::exchange(instant_count_, 0)),
                                      (duration_s / to_seconds(settings_.tick_period)) - 1});
  return std::min(1.0,
                  (std::exchange(quality_sum_, 0) / tick_count) + (std::exchange(quality_integral_s_, 0) / duration_s));
}

void QualityMeter::integrate_until(TimePoint now) {
  for (const KeptFrame& frame : kept_frames_)
    quality_integral_s_ += frame.quality * to_seconds(std::min(now, frame.end_time) - integration_time_);
  std::erase_if(kept_frames_, [now](const KeptFrame& frame) { return frame.end_time <= now; });
  integration_time_ = now;
}

}  // namespace viewcast
