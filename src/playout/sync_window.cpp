#include "playout/sync_window.h"

namespace viewcast {
namespace {

// A camera that restarts, or whose offset changes, is back on the grid after this many frames.
constexpr int kMaxTransientFailureCount = 2;

// The true difference of two capture times lies within `error` of `distance`.
struct Separation {
  Duration distance{};
  Duration error{};
};

Separation measure_separation(const StreamTrack& first, const StreamTrack& second) {
  const PlayoutFrame& first_frame = *first.get_queue().get_head();
  const PlayoutFrame& second_frame = *second.get_queue().get_head();
  const SiteStamp& first_stamp = first_frame.site_stamp;
  const SiteStamp& second_stamp = second_frame.site_stamp;
  if (first_frame.stream.site == second_frame.stream.site && first_stamp.clock_id != 0 &&
      first_stamp.clock_id == second_stamp.clock_id) {
    return {std::chrono::abs(first_stamp.capture_time - second_stamp.capture_time),
            std::max(first_stamp.clock_error, kLocalClockError) + std::max(second_stamp.clock_error, kLocalClockError)};
  }
  return {std::chrono::abs(first_frame.capture_time - second_frame.capture_time),
          first.get_clock_error() + second.get_clock_error()};
}

}  // namespace

bool are_heads_synchronized(const StreamTrack& first, const StreamTrack& second) {
  const Separation separation = measure_separation(first, second);
  return separation.distance + separation.error <= kSyncWindow;
}

RefusalReason diagnose_sync_failure(const StreamTrack& excluded, const StreamTrack& selected) {
  const Separation separation = measure_separation(excluded, selected);
  const bool do_frames_differ = separation.distance > separation.error;
  const bool is_off_grid = excluded.get_queue().get_head()->site_stamp.is_off_grid;
  const bool is_either_off_grid = is_off_grid || selected.get_queue().get_head()->site_stamp.is_off_grid;
  const bool is_persistent = excluded.get_sync_failure_count() >= kMaxTransientFailureCount;
  const bool is_camera_at_fault =
      is_persistent ? do_frames_differ || is_either_off_grid : do_frames_differ && is_off_grid;
  return is_camera_at_fault ? RefusalReason::kUnsynchronized : RefusalReason::kUnreachable;
}

}  // namespace viewcast
