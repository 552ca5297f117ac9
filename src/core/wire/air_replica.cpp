#include "core/wire/air_replica.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Longer than any encoder's lookahead, and than any publisher keeps a message.
constexpr Duration kMaxOnAirDuration = 1h;
// A publisher that has missed this many commands for other cameras counts as having missed one for itself.
constexpr size_t kMaxOffDigestCount = 64;

void end_start_state(AirState& start_state, std::optional<uint16_t> camera_index) {
  // The higher version lets the command for the whole site replace those for single cameras.
  start_state.merge_command({.version = camera_index ? 1U : 2U, .camera_index = camera_index});
}

AirState merge_start_states(AirState start_state, const AirState& other) {
  for (const AirCommand& command : other.commands) {
    if (!command.is_off_air) end_start_state(start_state, command.camera_index);
  }
  return start_state;
}

}  // namespace

bool AirHistory::includes_history(const AirHistory& other) const {
  return ledger.includes_ledger(other.ledger) && merge_start_states(start_state, other.start_state) == start_state;
}

void AirReplica::add_off_command(TimePoint now, uint64_t issuer_id, std::optional<uint16_t> camera_index) {
  AirHistory history = history_;
  // No report can end a future `off`, whatever version it states for this issuer.
  const auto issuer = std::ranges::find(history.ledger.issuers, issuer_id, &AirIssuer::id);
  if (issuer != history.ledger.issuers.end()) off_version_ = std::max(off_version_, issuer->get_newest_version());
  off_version_ = (off_version_ | 1U) + 1;
  history.ledger.add_off_command(issuer_id, {off_version_, /*is_off_air=*/true, camera_index});
  set_history(now, std::move(history));
  VIEWCAST_ASSERT(get_status(camera_index) == AirStatus::kOffByCommand);
}

void AirReplica::add_on_command(TimePoint now, std::optional<uint16_t> camera_index) {
  AirHistory history = history_;
  history.ledger.add_on_command(camera_index);
  end_start_state(history.start_state, camera_index);
  set_history(now, std::move(history));
}

bool AirReplica::merge_report(TimePoint now, const AirReport& report) {
  const size_t source_count = report.history.start_state.commands.size() + report.on_air_durations.size();
  AirHistory history = history_;
  if (sources_.size() + source_count > AirLedger::kMaxCommandCount ||
      !history.ledger.merge_ledger(report.history.ledger)) {
    return false;
  }
  history.start_state = merge_start_states(history.start_state, report.history.start_state);
  set_history(now, std::move(history));
  if (report.history.ledger.includes_ledger(history_.ledger)) apply_durations(now, report.on_air_durations);
  return true;
}

AirReport AirReplica::make_report(TimePoint now, ProcessPhase phase) const {
  AirReport report{.history = history_, .phase = phase};
  for (const auto& [camera_index, source] : sources_) {
    report.on_air_durations.push_back(
        {camera_index, now - std::clamp(source.on_air_time, now - kMaxOnAirDuration, now)});
  }
  return report;
}

AirStatus AirReplica::get_status(std::optional<uint16_t> camera_index) const {
  if (!state_.is_off_air(camera_index)) return AirStatus::kOn;
  const auto has_off = [camera_index](const AirIssuer& issuer) { return issuer.state.is_off_air(camera_index); };
  return std::ranges::any_of(history_.ledger.issuers, has_off) ? AirStatus::kOffByCommand : AirStatus::kOffSinceStart;
}

bool AirReplica::is_current_digest(std::optional<uint16_t> camera_index, uint32_t off_digest) const {
  return std::ranges::count(get_source(camera_index).off_digests, off_digest) > 0;
}

void AirReplica::set_history(TimePoint now, AirHistory history) {
  if (history == history_) return;
  ++revision_;
  if (history.ledger.has_off_since(history_.ledger, /*must_be_ended=*/false)) last_off_time_ = now;
  // A process that learns of an `off` together with its `on` may still hold frames from between the two.
  const bool has_missed_off = history.ledger.has_off_since(history_.ledger, /*must_be_ended=*/true);
  history_ = std::move(history);
  state_ = history_.ledger.combine_states(history_.start_state);
  for (const AirCommand& command : state_.commands) {
    sources_.try_emplace(command.camera_index, sources_.at(std::nullopt));
  }
  const uint32_t off_digest = history_.ledger.compute_off_digest();
  for (auto& [camera_index, source] : sources_) {
    std::vector<uint32_t>& digests = source.off_digests;
    if (state_.is_off_air(camera_index) || has_missed_off) digests.clear();
    if (digests.empty() || digests.back() != off_digest) digests.push_back(off_digest);
    if (digests.size() > kMaxOffDigestCount) digests.erase(digests.begin());
    if (state_.is_off_air(camera_index)) {
      source.on_air_time = kNever;
    } else if (source.on_air_time == kNever || has_missed_off) {
      source.on_air_time = now;
      if (now != kDistantPast) ++source.on_air_count;
    }
  }
}

// The time that the report has spent on its way only makes the result later.
void AirReplica::apply_durations(TimePoint now, const std::vector<OnAirDuration>& durations) {
  std::map<std::optional<uint16_t>, TimePoint> on_air_times{{std::nullopt, now}};
  for (const auto& [camera_index, duration] : durations) {
    on_air_times[camera_index] = now - std::clamp<Duration>(duration, 0us, kMaxOnAirDuration);
    sources_.try_emplace(camera_index, sources_.at(std::nullopt));
  }
  for (auto& [camera_index, source] : sources_) {
    const TimePoint time = on_air_times.at(on_air_times.contains(camera_index) ? camera_index : std::nullopt);
    if (source.on_air_time != kNever && time < source.on_air_time) {
      source.on_air_time = time;
      ++revision_;
    }
    VIEWCAST_ASSERT((source.on_air_time == kNever) == state_.is_off_air(camera_index));
  }
}

const AirReplica::Source& AirReplica::get_source(std::optional<uint16_t> camera_index) const {
  return sources_.at(sources_.contains(camera_index) ? camera_index : std::nullopt);
}

}  // namespace viewcast
