// Draws commands, restarts, partitions and off-air periods for a space of TakeStates, and then heals every fault.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <list>
#include <set>

#include "core/base/random.h"
#include "tools/takes/take_state.h"

namespace viewcast::takes {
namespace {

constexpr Duration kStepInterval = 50ms;
constexpr int kStatusStepCount = 20;
constexpr Duration kMaxTimeError = 60ms;  // Of a message's capture time, at its receiver.

class SimulatedSpace {
 public:
  explicit SimulatedSpace(uint64_t seed) : random_(seed), sites_(2 + random_.draw_index(4)) {
    for (Site& site : sites_) site.clock_offset = draw_duration(1h);
  }

  void run_steps(int step_count, bool has_events) {
    for (int step = 0; step < step_count; ++step) {
      time_ += kStepInterval;
      while (has_events && random_.draw_uniform() < 0.06) draw_event(random_.draw_index(sites_.size()));
      deliver_messages();
      for (size_t index = 0; index < sites_.size(); ++index) {
        Site& site = sites_[index];
        if (!site.is_off_air) site.state.record_on_air(time_ + site.clock_offset);
        if ((step + index) % kStatusStepCount == 0) send_status(index);
      }
    }
  }

  void heal_faults() {
    for (Site& site : sites_) site.is_off_air = site.is_cut_off = false;
  }

  void send_command(size_t index) {
    Site& site = sites_[index];
    // `viewcast take` is a new publisher for each command, and a bridge or page is not.
    if (site.command_id.sequence == 0 || random_.draw_index(2) == 0)
      site.command_id = {fmt::format("site{}/take", index), random_.draw_bits() >> 32, 0};
    ++site.command_id.sequence;
    TakeCue cue;
    if (random_.draw_index(3) > 0)
      cue.take_name = fmt::format("{}-{}", site.is_off_air ? "private" : "public", ++take_count_);
    if (!site.is_off_air) {
      public_commands_.push_back({cue.take_name, time_});
      // Its own recorder gets it within the step, so that some recorder knows of every command.
      site.state.merge_command(site.command_id, cue.take_name, time_ + site.clock_offset, 1ms, /*is_private=*/false);
    }
    send_message(index, cue, site.command_id);
  }

  // Every recorder follows one public command, and no other public command is certainly later. Or else each recorder
  // of the last take has ended it off the air, and none records a public take. Returns false in that case.
  [[nodiscard]] bool expect_agreement() const {
    if (std::ranges::any_of(sites_, [](const Site& site) {
          return site.state.is_overridden() &&
                 site.state.make_snapshot(kNever).shared_cue.value_or(TakeCue()).take_name;
        })) {
      for (const Site& site : sites_) EXPECT_EQ(site.state.get_shared_take().take_name, std::nullopt);
      EXPECT_TRUE(std::ranges::any_of(
          sites_, [&](const Site& site) { return is_last_command(site.state.make_snapshot(kNever).shared_cue); }));
      return false;
    }
    const std::optional<TakeCue> expected = sites_[0].state.make_snapshot(kNever).shared_cue;
    for (const Site& site : sites_) {
      const std::optional<TakeCue> cue = site.state.make_snapshot(kNever).shared_cue;
      EXPECT_EQ(cue.has_value(), expected.has_value());
      if (!cue || !expected) continue;
      EXPECT_EQ(cue->version.value().id, expected->version.value().id);
      EXPECT_EQ(cue->version.value().counter, expected->version.value().counter);
      EXPECT_EQ(site.state.get_shared_take().take_name, expected->take_name);
      EXPECT_FALSE(expected->take_name && site.state.get_private_take().take_name);
    }
    EXPECT_TRUE(is_last_command(expected));
    return true;
  }

  [[nodiscard]] bool is_last_command(const std::optional<TakeCue>& cue) const {
    if (has_lost_disk_ || public_commands_.empty()) return true;
    return cue && std::ranges::any_of(public_commands_, [&](const TakeAssignment& command) {
             return command.take_name == cue->take_name && command.cue_time > public_commands_.back().cue_time - 3s;
           });
  }

  void expect_last_command() const {
    for (const Site& site : sites_) {
      EXPECT_EQ(site.state.get_shared_take().take_name, public_commands_.back().take_name);
      EXPECT_EQ(site.state.get_private_take().take_name, std::nullopt);
    }
  }

 private:
  struct Site {
    TakeState state;
    Duration clock_offset{};
    CommandId command_id;
    bool is_off_air = false;
    bool is_cut_off = false;
  };
  struct Message {
    size_t sender_index;
    size_t receiver_index;
    std::string payload;
    std::optional<CommandId> command_id;  // Empty for a status.
    bool is_private;
    TimePoint capture_time;
    TimePoint arrival_time;
  };

  Duration draw_duration(Duration maximum) { return Duration(random_.draw_index(maximum.count())); }

  void draw_event(size_t index) {
    Site& site = sites_[index];
    const uint64_t kind = random_.draw_index(10);
    if (kind < 5) {
      // At the same time as another site, or not.
      send_command(index);
      if (kind == 0) send_command(random_.draw_index(sites_.size()));
    } else if (kind < 7) {
      site.is_cut_off = !site.is_cut_off;
    } else if (kind < 9) {
      site.is_off_air = !site.is_off_air;
    } else {
      restart_recorder(index);
    }
  }

  void restart_recorder(size_t index) {
    Site& site = sites_[index];
    const TakeSnapshot snapshot = site.state.make_snapshot(time_ + site.clock_offset);
    site.state = {};
    site.clock_offset = draw_duration(1h);
    std::erase_if(messages_, [&](const Message& message) { return message.receiver_index == index; });
    if (random_.draw_index(8) == 0) {
      has_lost_disk_ = true;
    } else {
      site.state.restore_snapshot(snapshot, time_ + site.clock_offset);
    }
  }

  void send_status(size_t index) {
    const Site& site = sites_[index];
    const std::optional<TakeCue> cue = site.state.make_replica(time_ + site.clock_offset);
    if (!cue) return;
    EXPECT_THAT(cue->take_name.value_or(""), testing::Not(testing::HasSubstr("private")));
    EXPECT_FALSE(private_command_ids_.contains(cue->version.value().id));
    send_message(index, *cue, std::nullopt);
  }

  void send_message(size_t sender_index, const TakeCue& cue, const std::optional<CommandId>& command_id) {
    const Site& sender = sites_[sender_index];
    if (command_id && sender.is_off_air) private_command_ids_.insert(*command_id);
    for (size_t index = 0; index < sites_.size(); ++index) {
      const bool is_remote = index != sender_index;
      if (is_remote && sender.is_off_air) continue;
      // A publisher that exits within a partition leaves nothing to repair from.
      if (!can_deliver(sender_index, index) && random_.draw_index(2) == 0) continue;
      messages_.push_back({sender_index, index, format_take_message({.cue = cue}), command_id, sender.is_off_air, time_,
                           time_ + draw_duration(is_remote ? 400ms : 1ms)});
    }
  }

  [[nodiscard]] bool can_deliver(size_t sender_index, size_t receiver_index) const {
    return sites_[sender_index].is_cut_off == sites_[receiver_index].is_cut_off;
  }

  void deliver_messages() {
    std::erase_if(messages_, [this](Message& message) {
      if (message.arrival_time > time_) return false;
      if (!can_deliver(message.sender_index, message.receiver_index)) {
        message.arrival_time = time_ + draw_duration(2s);
        return false;
      }
      Site& site = sites_[message.receiver_index];
      const TakeCue cue = parse_take_message(ByteVector(message.payload.begin(), message.payload.end())).cue.value();
      const TimePoint time =
          message.capture_time + site.clock_offset + draw_duration(2 * kMaxTimeError) - kMaxTimeError;
      if (message.command_id) {
        site.state.merge_command(*message.command_id, cue.take_name, time, kMaxTimeError, message.is_private);
      } else {
        site.state.merge_replica(cue, time, kMaxTimeError);
        if (cue.take_name && message.sender_index != message.receiver_index) site.state.record_remote_take(time);
      }
      return true;
    });
  }

  Random random_;
  std::vector<Site> sites_;
  std::list<Message> messages_;
  TimePoint time_;
  int take_count_ = 0;
  std::vector<TakeAssignment> public_commands_;
  std::set<CommandId> private_command_ids_;
  bool has_lost_disk_ = false;
};

TEST(TakeConvergenceTest, AllRecordersEndInTheLastPublicTake) {
  int agreement_count = 0;
  for (uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulatedSpace space(seed);
    space.run_steps(600, /*has_events=*/true);
    space.heal_faults();
    space.run_steps(200, /*has_events=*/false);
    agreement_count += space.expect_agreement() ? 1 : 0;
    space.send_command(0);
    space.run_steps(60, /*has_events=*/false);
    space.expect_last_command();
  }
  EXPECT_GE(agreement_count, 240);
}

}  // namespace
}  // namespace viewcast::takes
