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
        if (index == 0 ? frame->is_keyframe : frame->upper_layers[index - 1].is_keyframe)
          keyframe_times_ns_[{std::string(frame->stream_name), index}].insert(frame->instant_time_ns);
      }
    }
  }

  // For a request that arrives before `frame` is published.
  [[nodiscard]] bool should_rewind(const RecordedFrame& frame, size_t layer_index) const {
    const auto entry = keyframe_times_ns_.find({std::string(frame.stream_name), layer_index});
    if (entry == keyframe_times_ns_.end() || frame.instant_time_ns - start_time_ns_ > kMaxRewindNs) return false;
    const std::set<uint64_t>& times_ns = entry->second;
    const auto next_time = times_ns.lower_bound(frame.instant_time_ns);
    return next_time != times_ns.begin() &&
           (next_time == times_ns.end() || *next_time > frame.instant_time_ns + kMaxKeyframeWaitNs);
  }

 private:
  // A later request is from a viewer that joins, and must not disturb the others.
  static constexpr uint64_t kMaxRewindNs = 2'000'000'000;
  static constexpr uint64_t kMaxKeyframeWaitNs = 1'000'000'000;

  uint64_t start_time_ns_ = UINT64_MAX;
  std::map<std::pair<std::string, size_t>, std::set<uint64_t>> keyframe_times_ns_;  // By stream and layer.
};

}  // namespace viewcast::recording
