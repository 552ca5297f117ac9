// Decides whether a replay answers a key-frame request by starting again.
//
// The first frames of a new camera set up its routes, so a viewer that is already waiting may miss them. It then
// requests a key frame, which a replay cannot encode. In a take of an encoder that makes key frames only on request,
// the first one may be the only one.
#pragma once

#include <map>
#include <set>

#include "tools/recording/recording_reader.h"

namespace viewcast::recording {

class RewindPolicy {
 public:
  // Reads the start of the recording.
  explicit RewindPolicy(RecordingReader& reader) {
    while (const auto frame = reader.read_frame()) {
      if (frame->track) continue;
      start_time_ns_ = std::min(start_time_ns_, frame->instant_time_ns);
      if (frame->instant_time_ns - start_time_ns_ > kMaxRewindNs + (2 * kMaxKeyframeWaitNs)) break;
      for (size_t index = 0; index <= frame->upper_layers.size(); ++index) {
        Layer& layer = layers_[{std::string(frame->stream_name), index}];
        layer.last_time_ns = frame->instant_time_ns;
        if (index == 0 ? frame->is_keyframe : frame->upper_layers[index - 1].is_keyframe)
          layer.keyframe_times_ns.insert(frame->instant_time_ns);
      }
    }
  }

  // For a request that arrives before `frame` is published.
  [[nodiscard]] bool should_rewind(const RecordedFrame& frame, size_t layer_index) const {
    const auto entry = layers_.find({std::string(frame.stream_name), layer_index});
    if (entry == layers_.end() || frame.instant_time_ns - start_time_ns_ > kMaxRewindNs) return false;
    const Layer& layer = entry->second;
    const auto next_keyframe = layer.keyframe_times_ns.lower_bound(frame.instant_time_ns);
    if (next_keyframe == layer.keyframe_times_ns.begin()) return false;
    const uint64_t end_time_ns = next_keyframe == layer.keyframe_times_ns.end() ? layer.last_time_ns : *next_keyframe;
    return end_time_ns > frame.instant_time_ns + kMaxKeyframeWaitNs;
  }

 private:
  // A later request is from a viewer that joins, and must not disturb the others.
  static constexpr uint64_t kMaxRewindNs = 2'000'000'000;
  static constexpr uint64_t kMaxKeyframeWaitNs = 1'000'000'000;

  struct Layer {
    std::set<uint64_t> keyframe_times_ns;
    uint64_t last_time_ns = 0;
  };

  uint64_t start_time_ns_ = UINT64_MAX;
  std::map<std::pair<std::string, size_t>, Layer> layers_;
};

}  // namespace viewcast::recording
