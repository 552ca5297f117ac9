#include "core/clock/rig_window.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "core/clock/window_planner.h"

namespace viewcast {
namespace {

// An error of 200 ppm in a period is 0.2 ms after this time.
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kRecordLifetime = 5s;
// A schedule holds one move, which cameras need until they have published the exposures before it.
constexpr Duration kMoveHoldTime = 300ms;
// From one move until the next can take effect, with the interval between calls of plan_move.
constexpr Duration kHorizon = RigWindow::kMoveLeadTime + kMoveHoldTime + 250ms;
// The long-run difference from the nominal rate that moves may cause. NTSC rates need 1,000 ppm.
constexpr double kMaxTickDrift = 1500e-6;
// Each proposal goes to every link, so only the sites of this many records propose.
constexpr ptrdiff_t kMaxProposerCount = 8;
// The cameras of one rig are staggered, so that their illuminators do not interfere.
constexpr Duration kSameRigTolerance = 1ms;

bool is_same_rig(const RigPhase& first, const RigPhase& second) {
  return std::abs((first.period_s / second.period_s) - 1) < 0.01F &&
         std::chrono::abs(advance_rig_phase(first, second.offset).offset) < kSameRigTolerance;
}

bool is_expired(TimePoint now, const TickSchedule& points, const SiteRigs& record) {
  return std::chrono::abs(now - record.reference_time) > kRecordLifetime + points.get_period();
}

bool is_valid_window(TimePoint now, Duration period, const GridWindow& window) {
  return std::chrono::abs(window.offset) <= period && std::chrono::abs(window.move.shift) <= period / 2 &&
         std::chrono::abs(window.excess_shift) <= 2 * period &&
         window.move.time <= now + (2 * (RigWindow::kMoveLeadTime + period));
}

// Versions wrap around.
int32_t compare_versions(uint32_t first, uint32_t second) {
  return static_cast<int32_t>(first - second);
}

}  // namespace

void RigWindow::set_local_rigs(TimePoint now, const TickSchedule& points, std::span<const RigPhase> rigs) {
  SiteRigs record{.site = site_, .reference_time = points.find_nearest_tick(now)};
  for (const RigPhase& camera_rig : rigs) {
    if (record.rigs.size() == kMaxRigCountPerSite || !is_commensurate(camera_rig, points.frames_per_second)) continue;
    const RigPhase rig = advance_rig_phase(camera_rig, record.reference_time - now);
    if (std::ranges::none_of(record.rigs, [&](const RigPhase& other) { return is_same_rig(rig, other); })) {
      record.rigs.push_back(rig);
    }
  }
  if (record.rigs.empty()) return;
  if (const auto entry = records_.find(site_); entry != records_.end()) {
    const SiteRigs& previous = entry->second;
    if (record.rigs.size() <= previous.rigs.size() && now < previous.reference_time + kRenewalInterval) return;
    record.version = previous.version + 1;
  }
  store_record(std::move(record));
}

void RigWindow::store_record(SiteRigs record) {
  if (records_.size() == kMaxSiteCount && !records_.contains(record.site)) {
    if (record.site > records_.rbegin()->first) return;
    records_.erase(std::prev(records_.end()));
  }
  SiteRigs& stored = records_[record.site];
  change_ = std::max(change_, record.rigs.size() > stored.rigs.size() ? Change::kUrgent : Change::kRenewal);
  stored = std::move(record);
}

void RigWindow::plan_move(TimePoint now, const TickSchedule& points) {
  const auto own_record = records_.find(site_);
  if (own_record == records_.end() || std::distance(records_.begin(), own_record) >= kMaxProposerCount) return;
  if (window_.move.shift != 0us && now < window_.move.time + kMoveHoldTime) return;
  const Duration offset =
      from_seconds(std::remainder(to_seconds(window_.offset + window_.move.shift), 1 / points.frames_per_second));
  const TimePoint move_time = points.find_next_tick(now + kMoveLeadTime - offset);
  std::vector<RigPhase> rigs;
  for (const SiteRigs& record : std::views::values(records_)) {
    for (const RigPhase& rig : record.rigs) {
      rigs.push_back(advance_rig_phase(rig, move_time + offset - record.reference_time));
    }
  }
  const Duration drift = from_seconds(kMaxTickDrift * std::abs(to_seconds(move_time - window_.move.time)));
  const Duration excess_shift = window_.excess_shift - std::clamp(window_.excess_shift, -drift, drift);
  const Duration shift = plan_window_shift(rigs, points.frames_per_second, kHorizon, excess_shift);
  if (shift == 0us) return;
  window_ = {.version = window_.version + 1,
             .proposer = proposer_,
             .offset = offset,
             .move = {.time = move_time, .shift = shift},
             .excess_shift = excess_shift + shift,
             .site_count = static_cast<uint8_t>(records_.size())};
  change_ = Change::kUrgent;
}

void RigWindow::merge_window(TimePoint now, const TickSchedule& points, const GridWindow& window) {
  const int32_t order = compare_versions(window.version, window_.version);
  if (order < 0 || (order == 0 && window.proposer <= window_.proposer)) return;
  if (!is_valid_window(now, points.get_period(), window)) return;
  change_ = Change::kUrgent;
  // When a partition heals, the side with fewer rigs makes the unannounced move.
  const bool is_unannounced = order > 1 || window.move.time < now;
  if (is_unannounced && window.site_count < std::min<size_t>(window_.site_count, records_.size())) {
    window_.version = window.version + 1;
    window_.proposer = proposer_;  // The previous proposer may be using this version for another window.
    return;
  }
  window_ = window;
  window_.move.time = points.find_nearest_tick(window.move.time);
}

void RigWindow::merge_phase(TimePoint now, const TickSchedule& points, const GridPhase& phase) {
  merge_window(now, points, phase.window);
  const auto is_usable = [&](const RigPhase& rig) { return is_commensurate(rig, points.frames_per_second); };
  for (const SiteRigs& record : phase.site_rigs) {
    const auto entry = records_.find(record.site);
    if (entry != records_.end() && compare_versions(record.version, entry->second.version) <= 0) continue;
    if (is_expired(now, points, record) || record.rigs.size() > kMaxRigCountPerSite ||
        !std::ranges::all_of(record.rigs, is_usable)) {
      continue;
    }
    SiteRigs copy = record;
    copy.reference_time = points.find_nearest_tick(record.reference_time);
    store_record(std::move(copy));
  }
}

void RigWindow::follow_points(TimePoint now, const TickSchedule& points) {
  std::erase_if(records_, [&](const auto& entry) { return is_expired(now, points, entry.second); });
  for (SiteRigs& record : std::views::values(records_)) {
    record.reference_time = points.find_nearest_tick(record.reference_time);
  }
  window_.move.time = points.find_nearest_tick(window_.move.time);
}

void RigWindow::write_phase(GridPhase& phase) const {
  phase.window = window_;
  const auto records = std::views::values(records_);
  phase.site_rigs.assign(records.begin(), records.end());
}

TickSchedule RigWindow::get_ticks(const TickSchedule& points) const {
  return {.tick_time = points.tick_time + window_.offset,
          .frames_per_second = points.frames_per_second,
          .move = {.time = window_.move.time + window_.offset, .shift = window_.move.shift}};
}

RigWindow::Change RigWindow::take_change() {
  return std::exchange(change_, Change::kNone);
}

}  // namespace viewcast
