// Which take a recorder follows. It has no I/O, and its times are on the process clock.
//
// The recorders replicate one value, the latest command, by repeating it in their statuses. Its versions are totally
// ordered by (counter, command id), and each recorder keeps the greatest, so all converge whatever their clocks read.
// A recorder raises the counter past that of each command that it knows to be earlier: by the sequence numbers of one
// publisher, or by ages that differ by more than their errors. The greatest version is therefore the latest command,
// also if a partition has left it with the lower count. Of simultaneous commands, any one wins everywhere.
//
// A command that was given off the air never enters that value. It overrides the value at its own recorder, until a
// later command arrives, or the site is on the air while another recorder follows a take. The recorder does not repeat
// a take that it overrides, so a take ends once all of its recorders have stopped it off the air.
#pragma once

#include <algorithm>

#include "tools/takes/take_cue.h"

namespace viewcast::takes {

// One replica of the latest command.
class CueRegister {
 public:
  // A command as its publisher sent it.
  void merge_command(const CommandId& id, const std::optional<std::string>& take_name, TimePoint capture_time,
                     Duration capture_time_error);
  // A result of make_cue, in a message with that capture time. A cue without a version is ignored.
  void merge_replica(const TakeCue& cue, TimePoint capture_time, Duration capture_time_error);
  // Empty before the first command.
  [[nodiscard]] std::optional<TakeCue> make_cue(TimePoint now) const;

  [[nodiscard]] const std::optional<std::string>& get_take_name() const { return entry_.take_name; }
  // kDistantPast before the first command.
  [[nodiscard]] TimePoint get_cue_time() const { return entry_.time; }
  // False for a command that is known only from a disk, because it may be older than get_cue_time.
  [[nodiscard]] bool is_later_than(TimePoint time) const { return !entry_.is_restored && entry_.time > time; }

 private:
  struct Entry {
    std::optional<std::string> take_name;
    CommandId id;
    uint64_t counter = 0;  // 0 before the first command.
    TimePoint time = kDistantPast;
    Duration time_error{};
    bool is_restored = false;

    [[nodiscard]] bool is_certainly_later(const Entry& other) const;
  };

  void merge_same_command(const Entry& entry);
  void keep_later_entry(Entry later, uint64_t earlier_counter);

  Entry entry_;
};

struct TakeAssignment {
  std::optional<std::string> take_name;
  TimePoint cue_time;  // Of the take's start, or without a take, of the previous one's stop.
};

// What a recorder stores across a restart.
struct TakeSnapshot {
  std::optional<TakeCue> shared_cue;
  std::optional<TakeCue> private_cue;  // Only while it overrides shared_cue.
};

class TakeState {
 public:
  // `is_private` is the message's mark: it was published off the air.
  void merge_command(const CommandId& id, const std::optional<std::string>& take_name, TimePoint capture_time,
                     Duration capture_time_error, bool is_private);
  void merge_replica(const TakeCue& cue, TimePoint capture_time, Duration capture_time_error);
  // Another site's status with that capture time has named a take.
  void record_remote_take(TimePoint capture_time) { remote_take_time_ = std::max(remote_take_time_, capture_time); }
  // Call it regularly while the site is on the air.
  void record_on_air(TimePoint now);

  // For the public status. It is the only value that may leave the studio.
  [[nodiscard]] std::optional<TakeCue> make_replica(TimePoint now) const;
  [[nodiscard]] TakeSnapshot make_snapshot(TimePoint now) const;
  // `snapshot_time` is an estimate from the wall clock.
  void restore_snapshot(const TakeSnapshot& snapshot, TimePoint snapshot_time);

  // At most one of these two has a take.
  [[nodiscard]] TakeAssignment get_shared_take() const;
  [[nodiscard]] TakeAssignment get_private_take() const;
  [[nodiscard]] bool is_overridden() const { return is_overridden_; }

 private:
  void end_override(TimePoint time);
  void end_superseded_override();

  CueRegister shared_;
  CueRegister private_;
  bool is_overridden_ = false;
  TimePoint override_end_time_ = kDistantPast;
  TimePoint remote_take_time_ = kDistantPast;
};

}  // namespace viewcast::takes
