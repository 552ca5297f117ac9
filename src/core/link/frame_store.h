// The cache of frames: one Frame per track and frame number, whichever peers send its parts. A frame leaves at its
// deadline, or earlier, the oldest first, when the cache is full.
#pragma once

#include <set>
#include <unordered_map>

#include "core/link/buffer_pool.h"
#include "core/link/frame.h"
#include "core/link/transport_options.h"
#include "core/link/transport_statistics.h"

namespace viewcast {

class FrameStore {
 public:
  static constexpr size_t kMaxFrameCount = 65536;
  // So that one camera's excess displaces only its own frames.
  static constexpr size_t kMaxTrackFrameCount = 512;

  struct Entry {
    uint32_t frame_number = 0;
    uint32_t size = 0;
    TimePoint origin;                // The capture time, or the arrival of a frame that claims a later capture.
    FramePointer frame;              // Null after release_frame.
    std::vector<PeerId> recipients;  // Those for which the frame is queued, or to which it was sent. Sorted.
  };

  // `config` is read on every use, so a new deadline applies at once.
  FrameStore(const TransportConfig& config, TransportStatistics& statistics)
      : config_(config), statistics_(statistics) {}

  // The result is valid until the next add_frame or evict_frames.
  Entry* find_entry(const FrameInfo& info);
  // find_entry must have returned null.
  FramePointer add_frame(const FrameInfo& info, TimePoint start_time);
  // Frees a complete frame, and remembers only that it has arrived.
  void release_frame(const FrameInfo& info);
  void evict_frames(TimePoint now);

  [[nodiscard]] std::vector<FramePointer> get_frames(TrackId track) const;
  // Of recent frames; 0 before the first.
  [[nodiscard]] double get_mean_frame_size() const { return mean_frame_size_; }
  [[nodiscard]] size_t get_live_bytes() const { return pool_.get_live_bytes(); }

 private:
  struct Age {
    TimePoint origin;
    TrackId track;
    uint32_t frame_number;
    auto operator<=>(const Age&) const = default;
  };

  [[nodiscard]] Age choose_displaced_frame(const FrameInfo& added) const;
  [[nodiscard]] Age get_oldest_frame(TrackId track) const;
  void evict_frame(Age age);

  const TransportConfig& config_;
  TransportStatistics& statistics_;
  BufferPool pool_;
  std::unordered_map<TrackId, std::vector<Entry>> tracks_;
  std::set<Age> ages_;
  size_t cached_bytes_ = 0;
  double mean_frame_size_ = 0;
};

}  // namespace viewcast
