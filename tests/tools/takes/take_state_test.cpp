#include "tools/takes/take_state.h"

#include <gmock/gmock.h>

#include "platform/files/write_file.h"
#include "support/temporary_directory.h"
#include "tools/takes/take_state_file.h"

namespace viewcast::takes {
namespace {

using TakeName = std::optional<std::string>;

// Each command has its own publisher, like those of `viewcast take`.
void send_command(TakeState& state, const TakeName& take_name, Duration time, bool is_private = false) {
  state.merge_command({"nyc/take", static_cast<uint64_t>(time.count()), 1}, take_name, TimePoint(time), 1ms,
                      is_private);
}

void send_status(const TakeState& sender, TakeState& receiver, Duration time, Duration clock_offset = {},
                 Duration error = 1ms) {
  const std::optional<TakeCue> cue = sender.make_replica(TimePoint(time));
  if (!cue) return;
  receiver.merge_replica(*cue, TimePoint(time + clock_offset), error);
  if (cue->take_name) receiver.record_remote_take(TimePoint(time + clock_offset));
}

TEST(TakeStateTest, ARestartedRecorderFollowsAnotherAndALateCueChangesNothing) {
  TakeState running;
  TakeState restarted;
  EXPECT_FALSE(restarted.make_snapshot(TimePoint(100s)).shared_cue);
  send_command(running, "run", 10s);
  send_status(running, restarted, 30s, 470s);
  EXPECT_EQ(restarted.get_shared_take().take_name, "run");
  EXPECT_EQ(restarted.get_shared_take().cue_time, TimePoint(480s));
  send_command(restarted, std::nullopt, 479s);
  EXPECT_EQ(restarted.get_shared_take().take_name, "run");
}

TEST(TakeStateTest, ARepeatedStartWithATimeErrorDoesNotUndoAnImmediateStop) {
  TakeState local;
  TakeState distant;
  for (TakeState* state : {&local, &distant}) send_command(*state, "run", 10s);
  send_command(local, std::nullopt, 10'010ms);
  send_status(distant, local, 11s, 100ms, 100ms);
  EXPECT_EQ(local.get_shared_take().take_name, std::nullopt);
}

TEST(TakeStateTest, AMissedStartWithinTheTimeErrorOfAStopIsLearned) {
  TakeState connected;
  TakeState disconnected;
  for (TakeState* state : {&connected, &disconnected}) send_command(*state, std::nullopt, 10s);
  send_command(connected, "run", 10'050ms);
  send_status(connected, disconnected, 20s, -100ms, 100ms);
  EXPECT_EQ(disconnected.get_shared_take().take_name, "run");
}

TEST(TakeStateTest, ManyEarlierCommandsInAPartitionDoNotEndALaterTake) {
  TakeState connected;
  TakeState disconnected;
  for (const Duration time : {1s, 2s, 3s}) send_command(disconnected, std::nullopt, time);
  send_command(connected, "run", 10s);
  send_status(disconnected, connected, 20s);
  send_status(connected, disconnected, 20s);
  EXPECT_EQ(connected.get_shared_take().take_name, "run");
  EXPECT_EQ(disconnected.get_shared_take().take_name, "run");
}

TEST(TakeStateTest, APrivateStopPausesOnlyItsOwnRecorderUntilTheSiteIsOnTheAir) {
  TakeState state;
  send_command(state, "run", 10s);
  const TakeState running = state;
  send_command(state, std::nullopt, 20s, /*is_private=*/true);
  send_status(running, state, 29s);
  EXPECT_EQ(state.get_shared_take().take_name, std::nullopt);
  EXPECT_EQ(state.make_snapshot(TimePoint(21s)).shared_cue.value().take_name, "run");
  state.record_on_air(TimePoint(30s));
  EXPECT_EQ(state.get_shared_take().take_name, "run");
  EXPECT_EQ(state.get_shared_take().cue_time, TimePoint(10s));
}

TEST(TakeStateTest, ATakeThatEveryRecorderHasEndedOffTheAirDoesNotResume) {
  for (const TakeName& private_name : {TakeName(), TakeName("audition")}) {
    TakeState first;
    send_command(first, "run", 10s);
    TakeState second = first;
    send_command(first, private_name, 20s, /*is_private=*/true);
    send_status(second, first, 21s);
    send_command(second, std::nullopt, 22s, /*is_private=*/true);
    for (const Duration time : {30s, 31s}) {
      for (TakeState* state : {&first, &second}) state->record_on_air(TimePoint(time));
      send_status(first, second, time);
      send_status(second, first, time);
    }
    for (const TakeState* state : {&first, &second}) EXPECT_EQ(state->get_shared_take().take_name, std::nullopt);
    EXPECT_EQ(first.get_private_take().take_name, private_name);
  }
}

TEST(TakeStateTest, APrivateTakeLastsUntilTheNextCommand) {
  TakeState state;
  send_command(state, "audition", 20s, /*is_private=*/true);
  state.record_on_air(TimePoint(30s));
  send_command(state, std::nullopt, 10s);
  EXPECT_EQ(state.get_private_take().take_name, "audition");
  send_command(state, std::nullopt, 40s);
  EXPECT_EQ(state.get_private_take().take_name, std::nullopt);
  EXPECT_EQ(state.get_private_take().cue_time, TimePoint(40s));
}

class TakeStateFileTest : public testing::Test {
 protected:
  // The new process's clock reads 7 s.
  TakeState restart_recorder(const TakeState& state, Duration downtime) {
    TakeStateFile(path).store_state(state, TimePoint(100s), 1'000'000s);
    return TakeStateFile(path).load_state(TimePoint(7s), 1'000'000s + downtime);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "state.json";
};

TEST_F(TakeStateFileTest, ATakeResumesOnlyAfterAShortDowntime) {
  TakeState state;
  send_command(state, "run", 40s);
  const TakeAssignment take = restart_recorder(state, 5s).get_shared_take();
  EXPECT_EQ(take.take_name, "run");
  EXPECT_EQ(take.cue_time, TimePoint(7s - 65s));
  EXPECT_EQ(restart_recorder(state, 11min).get_shared_take().take_name, std::nullopt);
}

TEST_F(TakeStateFileTest, APrivateTakeStaysPrivate) {
  TakeState state;
  send_command(state, "audition", 40s, /*is_private=*/true);
  const TakeState restarted = restart_recorder(state, 5s);
  EXPECT_EQ(restarted.get_private_take().take_name, "audition");
  EXPECT_FALSE(restarted.make_snapshot(TimePoint(8s)).shared_cue);
}

TEST_F(TakeStateFileTest, AStoredStopDoesNotEndALaterTakeIfTheWallClockWasSetBack) {
  TakeState state;
  send_command(state, std::nullopt, 99s);
  TakeState running = state;
  send_command(running, "run", 200s);
  send_status(restart_recorder(state, -1h), running, 8s, 300s);
  EXPECT_EQ(running.get_shared_take().take_name, "run");
}

TEST_F(TakeStateFileTest, AStopThatCannotBeStoredResumesNothing) {
  TakeState state;
  send_command(state, "run", 40s);
  ASSERT_EQ(restart_recorder(state, 5s).get_shared_take().take_name, "run");
  create_directory(directory.get_path() / "state.json.new");
  send_command(state, std::nullopt, 50s);
  EXPECT_EQ(restart_recorder(state, 5s).get_shared_take().take_name, std::nullopt);
}

TEST_F(TakeStateFileTest, ADamagedFileResumesNothing) {
  for (const char* text :
       {"", "[]", R"({"unix_time_us":1,"shared":7})", R"({"unix_time_us":1,"shared":{"take":"a"}})"}) {
    write_text_file(path, text);
    EXPECT_EQ(TakeStateFile(path).load_state(TimePoint(), 0s).get_shared_take().take_name, std::nullopt) << text;
  }
}

}  // namespace
}  // namespace viewcast::takes
