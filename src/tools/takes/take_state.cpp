#include "tools/takes/take_state.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace viewcast::takes {
namespace {

// What the wall clock may gain on the process clock across a restart.
constexpr Duration kSnapshotTimeError = 1s;
// It exceeds the interval of the statuses, and their delay.
constexpr Duration kMaxRemoteStatusAge = 3s;

}  // namespace

bool CueRegister::Entry::is_certainly_later(const Entry& other) const {
  if (id.has_same_publisher(other.id)) return id.sequence > other.id.sequence;
  return !is_restored && time - time_error > other.time + other.time_error;
}

void CueRegister::merge_command(const CommandId& id, const std::optional<std::string>& take_name,
                                TimePoint capture_time, Duration capture_time_error) {
  const Entry entry{take_name, id, 0, capture_time, capture_time_error};
  if (id == entry_.id) return merge_same_command(entry);
  // A command has no counter yet, so the estimates decide within their errors. A repair may deliver a command after a
  // status has delivered its successor, so the order of arrival must not decide.
  const bool is_later =
      id.has_same_publisher(entry_.id) ? id.sequence > entry_.id.sequence : capture_time > entry_.time;
  keep_later_entry(is_later ? entry : entry_, entry_.counter);
}

void CueRegister::merge_replica(const TakeCue& cue, TimePoint capture_time, Duration capture_time_error) {
  if (!cue.version) return;
  const CueVersion& version = *cue.version;
  const Entry entry{cue.take_name,
                    version.id,
                    version.counter,
                    capture_time - version.age,
                    version.age_error + capture_time_error,
                    version.is_restored};
  if (entry.id == entry_.id) {
    merge_same_command(entry);
  } else if (entry.is_certainly_later(entry_)) {
    keep_later_entry(entry, entry_.counter);
  } else if (entry_.counter > 0 && entry_.is_certainly_later(entry)) {
    keep_later_entry(entry_, entry.counter);
  } else if (std::tie(entry.counter, entry.id) > std::tie(entry_.counter, entry_.id)) {
    entry_ = entry;
  }
}

void CueRegister::merge_same_command(const Entry& entry) {
  const uint64_t counter = std::max(entry_.counter, entry.counter);
  if (std::tie(entry.is_restored, entry.time_error) < std::tie(entry_.is_restored, entry_.time_error)) entry_ = entry;
  entry_.counter = counter;
}

void CueRegister::keep_later_entry(Entry later, uint64_t earlier_counter) {
  later.counter = std::min(std::max(later.counter, earlier_counter + 1), CueVersion::kMaxValue);
  entry_ = std::move(later);
}

std::optional<TakeCue> CueRegister::make_cue(TimePoint now) const {
  if (entry_.counter == 0) return std::nullopt;
  const auto limit_duration = [](Duration duration) {
    return std::clamp(duration, 0us, Duration(CueVersion::kMaxValue));
  };
  return TakeCue{entry_.take_name, CueVersion{entry_.id, entry_.counter, limit_duration(now - entry_.time),
                                              limit_duration(entry_.time_error), entry_.is_restored}};
}

void TakeState::merge_command(const CommandId& id, const std::optional<std::string>& take_name, TimePoint capture_time,
                              Duration capture_time_error, bool is_private) {
  if (!is_private) {
    shared_.merge_command(id, take_name, capture_time, capture_time_error);
    return end_superseded_override();
  }
  if (shared_.is_later_than(capture_time)) return;
  private_.merge_command(id, take_name, capture_time, capture_time_error);
  is_overridden_ = true;
}

void TakeState::merge_replica(const TakeCue& cue, TimePoint capture_time, Duration capture_time_error) {
  shared_.merge_replica(cue, capture_time, capture_time_error);
  end_superseded_override();
}

void TakeState::record_on_air(TimePoint now) {
  if (!shared_.get_take_name()) {
    if (!private_.get_take_name()) end_override(private_.get_cue_time());
  } else if (remote_take_time_ > std::max(private_.get_cue_time(), now - kMaxRemoteStatusAge)) {
    end_override(now);
  }
}

std::optional<TakeCue> TakeState::make_replica(TimePoint now) const {
  return is_overridden_ && shared_.get_take_name() ? std::nullopt : shared_.make_cue(now);
}

void TakeState::end_override(TimePoint time) {
  if (std::exchange(is_overridden_, false)) override_end_time_ = time;
}

void TakeState::end_superseded_override() {
  if (shared_.is_later_than(private_.get_cue_time())) end_override(shared_.get_cue_time());
}

TakeSnapshot TakeState::make_snapshot(TimePoint now) const {
  return {shared_.make_cue(now), is_overridden_ ? private_.make_cue(now) : std::nullopt};
}

void TakeState::restore_snapshot(const TakeSnapshot& snapshot, TimePoint snapshot_time) {
  const auto restore_cue = [&](CueRegister& cues, std::optional<TakeCue> cue) {
    if (!cue || !cue->version) return false;
    cue->version->is_restored = true;
    cues.merge_replica(*cue, snapshot_time, kSnapshotTimeError);
    return true;
  };
  restore_cue(shared_, snapshot.shared_cue);
  is_overridden_ = restore_cue(private_, snapshot.private_cue);
}

TakeAssignment TakeState::get_shared_take() const {
  if (is_overridden_) return {std::nullopt, private_.get_cue_time()};
  return {shared_.get_take_name(), shared_.get_cue_time()};
}

TakeAssignment TakeState::get_private_take() const {
  if (is_overridden_) return {private_.get_take_name(), private_.get_cue_time()};
  return {std::nullopt, override_end_time_};
}

}  // namespace viewcast::takes
