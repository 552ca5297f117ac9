#include "tools/stream_io/preview_pairer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace viewcast {
namespace {

// FLV rounds each timestamp, and the offset of an encoder with B-frames, to 1 ms.
constexpr Duration kTimestampTolerance = 2ms;
// A muxer shifts the pictures of a file with sound by the delay of the audio encoder: 23 ms for AAC at 44.1 kHz.
constexpr Duration kMaxAudioDelay = 65ms;
// Stands in for the interval of frames without timestamps.
constexpr Duration kNominalInterval = 1s;
// A frame that waits longer for its partner has used half of the default deadline.
constexpr Duration kMaxWaitTime = 150ms;
// The limits of the frames of one input that wait for partners.
constexpr size_t kMaxFrameCount = 256;
constexpr size_t kMaxByteCount = size_t{64} << 20;
constexpr std::array kInputNames = {"--preview", "--input"};

// Any further offset of the first timestamp means that the input lacks its first frames.
Duration get_audio_offset(const EncodedFrame& first_frame) {
  const Duration timestamp = first_frame.timestamp.value_or(0us);
  if (timestamp > kMaxAudioDelay) return 0us;
  // Some AAC encoders have twice the usual delay.
  if (abs(timestamp - (2 * first_frame.audio_delay)) < 1ms) return timestamp;
  return std::min<Duration>(timestamp, std::chrono::round<std::chrono::milliseconds>(first_frame.audio_delay));
}

}  // namespace

bool PreviewPairer::Position::precedes(const Position& other) const {
  return std::pair(segment_index, timestamp + kTimestampTolerance) < std::pair(other.segment_index, other.timestamp);
}

EncodedFrame PreviewPairer::Input::take_frame() {
  EncodedFrame frame = std::move(frames.front().frame);
  frames.pop_front();
  byte_count -= frame.get_size();
  return frame;
}

void PreviewPairer::add_frame(TimePoint now, size_t layer, EncodedFrame frame, uint64_t segment_index) {
  if (!frame.upper_layers.empty()) throw InputError("--preview needs inputs of one layer each");
  Input& input = inputs_.at(layer);
  const bool is_continued = input.last_position && input.last_position->segment_index == segment_index;
  if (!is_continued) input.timestamp_offset = get_audio_offset(frame);
  if (frame.timestamp) *frame.timestamp -= input.timestamp_offset;
  const Duration last_timestamp = is_continued ? input.last_position->timestamp : -kNominalInterval;
  const Duration timestamp = frame.capture_time
                                 ? std::clamp(*frame.capture_time, TimePoint(), kNever).time_since_epoch()
                                 : frame.timestamp.value_or(last_timestamp + kNominalInterval);
  input.last_intervals = {is_continued ? timestamp - last_timestamp : 0us, input.last_intervals[0]};
  input.last_position = {segment_index, timestamp};
  input.last_arrival_time = now;
  input.is_stalled = false;
  input.byte_count += frame.get_size();
  input.frames.push_back({std::move(frame), *input.last_position, now});
}

std::optional<EncodedFrame> PreviewPairer::take_frame(TimePoint now) {
  drop_outdated_frames();
  if (has_frames(0) && has_frames(1)) {
    for (const size_t layer : {0, 1}) {
      if (inputs_[layer].frames.front().position.precedes(inputs_[1 - layer].frames.front().position)) {
        return take_unpaired_frame(layer, /*has_partner_stalled=*/false);
      }
    }
    return take_pair(now);
  }
  const size_t layer = has_frames(0) ? 0 : 1;
  if (!has_frames(layer)) return std::nullopt;
  const bool has_partner_stalled = has_stalled(now, 1 - layer);
  if (!has_partner_stalled && !skips_position(1 - layer, inputs_[layer].frames.front().position)) return std::nullopt;
  return take_unpaired_frame(layer, has_partner_stalled);
}

bool PreviewPairer::is_full(size_t layer) const {
  const Input& input = inputs_.at(layer);
  return input.frames.size() >= kMaxFrameCount || input.byte_count >= kMaxByteCount;
}

// Whether the input of `layer` has stalled. Requires a queued frame in the other input.
bool PreviewPairer::has_stalled(TimePoint now, size_t layer) const {
  const TimePoint wait_start_time =
      std::max(inputs_[layer].last_arrival_time, inputs_[1 - layer].frames.front().arrival_time);
  return inputs_[layer].is_ended || (is_live_ && (inputs_[layer].is_stalled || now > wait_start_time + kMaxWaitTime));
}

bool PreviewPairer::skips_position(size_t layer, const Position& position) const {
  const Input& input = inputs_[layer];
  if (!is_live_ || !input.last_position) return false;
  const Duration next_timestamp = input.last_position->timestamp + std::ranges::min(input.last_intervals);
  // Half an interval of the other input allows for jitter in the timestamps.
  return position.precedes(
      {input.last_position->segment_index, next_timestamp - (std::ranges::max(inputs_[1 - layer].last_intervals) / 2)});
}

// A frame is outdated if the other input's frame of its position has been published without it.
void PreviewPairer::drop_outdated_frames() {
  for (Input& input : inputs_) {
    while (taken_position_ && !input.frames.empty() && !taken_position_->precedes(input.frames.front().position)) {
      input.take_frame();
      input.needs_keyframe = true;
      count_unpaired_frame();
    }
  }
}

EncodedFrame PreviewPairer::take_pair(TimePoint now) {
  warning_.clear();
  for (const size_t layer : {0, 1}) {
    if (!is_live_ || now <= inputs_[layer].frames.front().arrival_time + kMaxWaitTime) continue;
    warning_ =
        fmt::format("{} trails {} by over {} ms, and delays both (x264: -tune zerolatency, and equal frame rates)",
                    kInputNames[1 - layer], kInputNames[layer], to_milliseconds(kMaxWaitTime));
  }
  unpaired_count_ = 0;
  taken_position_ = inputs_[0].frames.front().position;
  return join_frames(inputs_[0].take_frame(), inputs_[1].take_frame());
}

EncodedFrame PreviewPairer::take_unpaired_frame(size_t layer, bool has_partner_stalled) {
  if (!has_partner_stalled) count_unpaired_frame();
  inputs_[1 - layer].is_stalled = has_partner_stalled;
  inputs_[1].needs_keyframe |= inputs_[1].is_stalled;
  const char* stall_text = inputs_[1 - layer].is_ended ? "has ended" : "has stalled";
  warning_ =
      fmt::format("{} {}, so frames of {} are published alone", kInputNames[1 - layer],
                  has_partner_stalled ? stall_text : "has a lower frame rate or other timestamps", kInputNames[layer]);
  taken_position_ = inputs_[layer].frames.front().position;
  EncodedFrame frame = inputs_[layer].take_frame();
  EncodedFrame partner{
      .timestamp = frame.timestamp, .capture_time = frame.capture_time, .capture_interval = frame.capture_interval};
  if (layer == 1) std::swap(frame, partner);
  return join_frames(std::move(frame), std::move(partner));
}

EncodedFrame PreviewPairer::join_frames(EncodedFrame preview, EncodedFrame main) {
  check_frame_size(preview.get_size() + main.get_size());
  inputs_[0].needs_keyframe &= !preview.is_keyframe;
  inputs_[1].needs_keyframe &= !main.is_keyframe;
  if (inputs_[0].needs_keyframe) preview.payload.clear();
  // Viewers start only at a key frame of layer 0. Those who start at an empty one lack the preview's reference picture.
  if (preview.payload.empty() && main.is_keyframe) preview.is_keyframe = inputs_[0].needs_keyframe = true;
  preview.is_recovery_point |= main.is_recovery_point;
  preview.composition_offset = std::max(preview.composition_offset, main.composition_offset);
  if (preview.capture_interval && main.capture_interval)
    preview.capture_interval = preview.capture_interval->compute_hull(*main.capture_interval);
  if (!inputs_[1].needs_keyframe) preview.upper_layers.push_back({std::move(main.payload), main.is_keyframe});
  return preview;
}

void PreviewPairer::count_unpaired_frame() {
  if (++unpaired_count_ < kMaxFrameCount) return;
  throw InputError(fmt::format(
      "the timestamps of --input and --preview differ for {} frames; write both from one process", unpaired_count_));
}

}  // namespace viewcast
