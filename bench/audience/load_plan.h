// What the spectators of a run do, and what they record.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "client_loop.h"

namespace viewcast {

struct LoadPlan {
  std::vector<std::string> edge_urls;  // "https://HOST:PORT". The links lead to each in turn.
  std::vector<std::string> tickets;    // By spectator. Empty for a public show.
  uint32_t spectator_count = 0;
  uint32_t shard_count = 1;   // A process has every shard_count-th spectator.
  uint16_t studio_count = 4;  // They are named studio0, studio1 and so on.
  uint16_t camera_count = 6;  // Of each studio, in a ring.
  uint16_t ranking_length = 4;
  bool has_sound = false;
  Duration deadline = 600ms;
  Duration mean_view_time = 4s;
  // The first early_share of the spectators join evenly from start_time to burst_start_time, and the others from then
  // to burst_end_time.
  double early_share = 0.3;
  TimePoint start_time;
  TimePoint burst_start_time;
  TimePoint burst_end_time;
  // Frames and gaps count in this window. Promises are checked throughout.
  TimePoint window_start_time;
  TimePoint window_end_time;
  // In the second from this time on, three quarters of the spectators move to the least popular studio.
  TimePoint switch_time = kNever;
  std::filesystem::path history_directory;  // Empty if no histories are written.
  TimePoint origin_time;                    // Time 0 of the histories.
};

// Of one process's spectators.
struct LoadRecord {
  std::map<std::string, uint64_t> counts;      // Of rare events, by name.
  std::map<std::string, uint64_t> violations;  // By promise.
  uint64_t frame_count = 0;                    // These six are of the window.
  uint64_t whole_frame_count = 0;
  uint64_t payload_size = 0;
  uint64_t sound_message_count = 0;
  uint64_t received_message_count = 0;
  uint64_t sent_message_count = 0;
  DurationHistogram latency;
  DurationHistogram join_time;    // From the first connection attempt to the first instant, of the burst's spectators.
  DurationHistogram answer_time;  // Likewise to the first instant or refusal of a full server, of all spectators.
  DurationHistogram longest_gap;  // Between two instants, one sample for each spectator.
  std::map<uint16_t, DurationHistogram> latency_by_studio;  // Of each frame in the window.
  std::map<std::string, TimePoint> last_message_times;      // By the edge's URL.
  nlohmann::json spectators = nlohmann::json::array();      // Each one's timings, and the edges that served it.
};

}  // namespace viewcast
