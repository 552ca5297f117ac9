#include "link/frame_store.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr double kFrameSizeGain = 1.0 / 64;

}  // namespace

FrameStore::Entry* FrameStore::find_entry(const FrameInfo& info) {
  const auto stream = streams_.find(info.stream);
  if (stream == streams_.end()) return nullptr;
  const auto entry = std::ranges::find(stream->second, info.frame_number, &Entry::frame_number);
  return entry == stream->second.end() ? nullptr : &*entry;
}

FramePointer FrameStore::add_frame(const FrameInfo& info, TimePoint start_time) {
  while (!ages_.empty() && (ages_.size() >= kMaxFrameCount || cached_bytes_ + info.size > config_.max_cache_bytes)) {
    statistics_.count_drop(DropCause::kReceiveCacheFull);
    evict_frame(*ages_.begin());
  }
  if (const auto stream = streams_.find(info.stream);
      stream != streams_.end() && stream->second.size() >= kMaxStreamFrameCount) {
    statistics_.count_drop(DropCause::kReceiveCacheFull);
    const Entry& oldest = stream->second.front();
    evict_frame({oldest.origin, info.stream, oldest.frame_number});
  }
  const TimePoint origin = std::min(info.capture_time, start_time);
  auto frame = std::make_shared<Frame>(info, start_time, pool_.allocate_buffer(info.size));
  streams_[info.stream].push_back(
      {.frame_number = info.frame_number, .size = info.size, .origin = origin, .frame = frame});
  ages_.insert({origin, info.stream, info.frame_number});
  cached_bytes_ += info.size;
  mean_frame_size_ += (info.size - mean_frame_size_) * (mean_frame_size_ == 0 ? 1 : kFrameSizeGain);
  return frame;
}

void FrameStore::release_frame(const FrameInfo& info) {
  Entry* entry = find_entry(info);
  if (entry == nullptr || !entry->frame) return;
  cached_bytes_ -= entry->size;
  entry->frame.reset();
}

void FrameStore::evict_frames(TimePoint now) {
  while (!ages_.empty() && ages_.begin()->origin + config_.deadline < now) evict_frame(*ages_.begin());
}

void FrameStore::evict_frame(Age age) {
  const auto stream = streams_.find(age.stream);
  const auto entry = std::ranges::find(stream->second, age.frame_number, &Entry::frame_number);
  ages_.erase(age);
  if (entry->frame) {
    cached_bytes_ -= entry->size;
    if (!entry->frame->is_complete()) statistics_.count_drop(DropCause::kReceiveIncomplete);
  }
  stream->second.erase(entry);
  if (stream->second.empty()) streams_.erase(stream);
}

std::vector<FramePointer> FrameStore::get_frames(StreamId stream) const {
  std::vector<FramePointer> frames;
  const auto entries = streams_.find(stream);
  if (entries == streams_.end()) return frames;
  for (const Entry& entry : entries->second) {
    if (entry.frame) frames.push_back(entry.frame);
  }
  std::ranges::sort(frames, {}, [](const FramePointer& frame) { return frame->get_info().capture_time; });
  return frames;
}

bool FrameStore::has_delta_frames(StreamId stream) const {
  const auto entries = streams_.find(stream);
  return entries != streams_.end() && std::ranges::any_of(entries->second, [](const Entry& entry) {
           return entry.frame && !entry.frame->get_info().is_keyframe;
         });
}

}  // namespace viewcast
