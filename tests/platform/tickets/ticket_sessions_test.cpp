#include "platform/tickets/ticket_sessions.h"

#include <gtest/gtest.h>

#include <deque>

namespace viewcast {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

class TicketSessionsTest : public testing::Test {
 protected:
  TicketSession& add_session(uint32_t viewer_id, milliseconds age = {}) {
    TicketSession& session = storage_.emplace_back(TicketSession{viewer_id, now_ - age});
    sessions_.add_session(now_, limit_, session);
    return session;
  }

  void run_checks(milliseconds duration) {
    for (const WallTime end_time = now_ + duration; now_ < end_time;)
      sessions_.end_excess_sessions(now_ += 500ms, limit_);
  }

  TicketSessions sessions_;
  std::deque<TicketSession> storage_;
  WallTime now_{1'800'000'000s};
  size_t limit_ = 1;
};

TEST_F(TicketSessionsTest, AnOlderViewerThatRedialsDoesNotTakeTheTicketBack) {
  const TicketSession& newer = add_session(2);
  run_checks(60s);
  const TicketSession& older = add_session(1, 90s);
  run_checks(kSessionOverlap);
  EXPECT_EQ(older.access, SessionAccess::kReplaced);
  EXPECT_EQ(newer.access, SessionAccess::kValid);
}

TEST_F(TicketSessionsTest, AViewersStaleSessionEndsBeforeAnotherViewerIsReplaced) {
  limit_ = 2;
  const TicketSession& other = add_session(1, 60s);
  const TicketSession& stale = add_session(2);
  const TicketSession& current = add_session(2);
  run_checks(kSessionOverlap);
  EXPECT_EQ(stale.access, SessionAccess::kEnded);
  EXPECT_EQ(current.access, SessionAccess::kValid);
  EXPECT_EQ(other.access, SessionAccess::kValid);
}

TEST_F(TicketSessionsTest, ShortSessionsOfASecondViewerShareOneOverlap) {
  const TicketSession& first = add_session(1);
  const TicketSession& second = add_session(2);
  run_checks(2500ms);
  sessions_.remove_session(second);
  EXPECT_EQ(first.access, SessionAccess::kValid);
  add_session(3);
  run_checks(2500ms);
  EXPECT_EQ(first.access, SessionAccess::kReplaced);
}

TEST_F(TicketSessionsTest, TwoViewersThatReconnectTogetherGetNoNewOverlap) {
  for (uint32_t round = 0; round < 20; ++round) {
    const TicketSession& first = add_session((2 * round) + 1);
    const TicketSession* second = sessions_.refuses_sessions(limit_) ? nullptr : &add_session((2 * round) + 2);
    run_checks(3s);
    EXPECT_EQ(second != nullptr && first.access == SessionAccess::kValid, round == 0) << round;
    sessions_.remove_session(first);
    if (second != nullptr) sessions_.remove_session(*second);
    ASSERT_FALSE(sessions_.is_unused());
  }
}

TEST_F(TicketSessionsTest, ViewersThatReplaceEachOtherWithoutPauseAreRefusedForAWhile) {
  uint32_t viewer_id = 0;
  for (int index = 0; index < 600; ++index) {
    if (!sessions_.refuses_sessions(limit_)) add_session(++viewer_id);
    run_checks(500ms);
  }
  EXPECT_NEAR(viewer_id, 300 / 7.5, 10);
}

TEST_F(TicketSessionsTest, AViewersShortTrialsNeverEndItsSession) {
  const TicketSession& session = add_session(1);
  for (int index = 0; index < 100; ++index) {
    sessions_.remove_session(add_session(1));
    run_checks(5s);
  }
  EXPECT_EQ(session.access, SessionAccess::kValid);
}

TEST(ViewerInstance, IsReadOnlyFromAWellFormedQuery) {
  EXPECT_EQ(parse_viewer_instance("viewer=7&age_ms=1500").id, 7);
  EXPECT_EQ(parse_viewer_instance("viewer=7&age_ms=1500").age, 1500ms);
  for (const char* query : {"", "viewer=7", "viewer=&age_ms=1", "viewer=7&age_ms=-1", "viewer=7&age_ms=99999999999"})
    EXPECT_EQ(parse_viewer_instance(query).id, 0) << query;
}

}  // namespace
}  // namespace viewcast
