#include "core/gateway_context/load_shedder.h"

#include <algorithm>
#include <array>
#include <utility>

namespace viewcast {
namespace {

constexpr double kSaturatedLoad = 0.97;
constexpr double kRelaxedLoad = 0.9;
constexpr double kMinContendedQueueShare = 0.05;
constexpr double kContendedReserve = 0.07;
// A backlog then grows in every gateway on these cores, and one step for each sample would take seconds to drain it.
constexpr double kMinStarvedQueueShare = 0.4;
constexpr size_t kStarvedLevel = 3;  // Only the top two ranks keep their upper layers.
constexpr Duration kLongTurn = 12ms;
constexpr Duration kVeryLongTurn = 40ms;
constexpr int kRelaxedSampleCount = 5;
constexpr size_t kAllRanks = SIZE_MAX;

struct Level {
  // The level begins after sample_count consecutive saturated samples, each with a turn longer than min_turn_interval.
  int sample_count = 3;
  Duration min_turn_interval = kLongTurn;
  size_t upper_layer_rank_count = 0;  // The leading ranks that keep their upper layers.
  bool is_relaying_allowed = true;
  size_t rank_count = kAllRanks;  // The leading ranks that keep layer 0.
};

constexpr std::array kLevels{Level{.upper_layer_rank_count = kAllRanks},
                             Level{.sample_count = 5, .upper_layer_rank_count = kAllRanks},
                             Level{.sample_count = 1, .upper_layer_rank_count = 3},
                             Level{.upper_layer_rank_count = 2},
                             Level{.upper_layer_rank_count = 1},
                             Level{.upper_layer_rank_count = 0},
                             Level{.min_turn_interval = kVeryLongTurn, .is_relaying_allowed = false},
                             Level{.min_turn_interval = kVeryLongTurn, .is_relaying_allowed = false, .rank_count = 3},
                             Level{.min_turn_interval = kVeryLongTurn, .is_relaying_allowed = false, .rank_count = 1}};

}  // namespace

void LoadShedder::record_turn(TimePoint now, Duration min_interval) {
  max_turn_interval_ = std::max(max_turn_interval_, now - std::min(now, std::exchange(turn_time_, now)) - min_interval);
}

void LoadShedder::record_load(const CpuLoad& load, bool is_throttled) {
  // Gateways that share their cores are late long before any of them is saturated.
  const bool is_contended = is_throttled && load.queue_share > kMinContendedQueueShare;
  const double busy_share =
      is_contended ? std::max(load.busy_share, 1 + kContendedReserve - load.core_idle_share) : load.busy_share;
  const Duration turn_interval = std::exchange(max_turn_interval_, {});
  const size_t next_level = std::min(level_ + 1, kLevels.size() - 1);
  const bool is_overloaded = busy_share > kSaturatedLoad && turn_interval > kLevels.at(next_level).min_turn_interval;
  const bool is_relaxed = busy_share < kRelaxedLoad || turn_interval < kLevels.at(level_).min_turn_interval / 2;
  overloaded_sample_count_ = is_overloaded ? overloaded_sample_count_ + 1 : 0;
  relaxed_sample_count_ = is_relaxed && is_shedding() ? relaxed_sample_count_ + 1 : 0;
  const bool is_step_due = is_throttled && !is_shedding() && is_overloaded;
  if (is_throttled && load.queue_share > kMinStarvedQueueShare && level_ < kStarvedLevel) {
    level_ = kStarvedLevel;
    overloaded_sample_count_ = relaxed_sample_count_ = 0;
  } else if (is_step_due || overloaded_sample_count_ >= kLevels.at(next_level).sample_count) {
    level_ = next_level;
    overloaded_sample_count_ = 0;
  } else if (relaxed_sample_count_ >= kRelaxedSampleCount) {
    --level_;
    relaxed_sample_count_ = 0;
  }
}

bool LoadShedder::is_relaying_allowed() const {
  return kLevels.at(level_).is_relaying_allowed;
}

uint8_t LoadShedder::get_layer_limit(size_t rank_index) const {
  const Level& level = kLevels.at(level_);
  if (rank_index >= level.rank_count) return 0;
  return rank_index >= level.upper_layer_rank_count ? 1 : kMaxLayerCount;
}

}  // namespace viewcast
