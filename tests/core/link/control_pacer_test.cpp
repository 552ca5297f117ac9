#include "core/link/control_pacer.h"

#include <gtest/gtest.h>

#include <array>

namespace viewcast {
namespace {

TEST(ControlPacerTest, BusyPeersShareAThirdOfTheUplinkEqually) {
  ControlPacer pacer;
  std::array<int, 10> turn_counts{};
  for (TimePoint now{0s}; now < TimePoint(3s); now += 1ms) {
    for (uint32_t index = 0; index < turn_counts.size(); ++index) pacer.add_turn({.peer = PeerId{index}});
    while (const auto turn = pacer.poll_turn(now)) {
      ++turn_counts.at(static_cast<size_t>(turn->peer));
      pacer.charge_turn(now, 1ms);
    }
  }
  for (const int turn_count : turn_counts) EXPECT_NEAR(turn_count, 100, 2);
}

TEST(ControlPacerTest, PeersInUseGetThreeOfFourTurnsDuringABacklog) {
  ControlPacer pacer;
  std::array<int, 28> turn_counts{};
  const auto is_in_use = [](PeerId peer) { return static_cast<size_t>(peer) < 3; };
  for (TimePoint now{0s}; now < TimePoint(3s); now += 1ms) {
    for (uint32_t index = 0; index < turn_counts.size(); ++index) pacer.add_turn({.peer = PeerId{index}});
    while (const auto turn = pacer.poll_turn(now, is_in_use)) {
      ++turn_counts.at(static_cast<size_t>(turn->peer));
      pacer.charge_turn(now, 1ms);
    }
  }
  for (uint32_t index = 0; index < turn_counts.size(); ++index) {
    const int expected_count = is_in_use(PeerId{index}) ? 250 : 10;
    EXPECT_NEAR(turn_counts.at(index), expected_count, expected_count * 0.1) << "peer " << index;
  }
}

TEST(ControlPacerTest, WaitingPeerGetsOneTurnThatKeepsItsDueFeedback) {
  ControlPacer pacer;
  const TimePoint start_time{1s};
  pacer.charge_turn(start_time, 20ms);
  pacer.add_turn({.peer = PeerId{1}, .is_feedback_due = true});
  pacer.add_turn({.peer = PeerId{1}});
  EXPECT_FALSE(pacer.poll_turn(start_time));
  const TimePoint turn_time = pacer.get_next_time(start_time);
  EXPECT_EQ(turn_time, start_time + 30ms);
  EXPECT_TRUE(pacer.poll_turn(turn_time).value_or(ControlPacer::Turn()).is_feedback_due);
  EXPECT_EQ(pacer.get_next_time(turn_time), kNever);
}

}  // namespace
}  // namespace viewcast
