// Enforces one ticket's max_sessions on one edge. The viewers that were opened last keep the ticket.
//
// A viewer states its age with each connection. So all edges rank two viewers alike, and a forgotten page that redials
// does not become the newest. One viewer may have several sessions, as after a change of networks, and then loses its
// oldest one first.
//
// Sessions may exceed the limit, by at most as many again, while the ticket has overlap time left. That time refills by
// kSessionOverlap in each kOverlapInterval. Ending a session costs overlap time too, because the session runs until its
// next check. A ticket that is kSessionOverlap in debt admits no session beyond its limit, so reconnecting shares
// nothing.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>
#include <vector>

namespace viewcast {

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr std::chrono::seconds kSessionOverlap{4};
inline constexpr std::chrono::seconds kOverlapInterval{30};

// As the viewer states it. All viewers without an id count as one.
struct ViewerInstance {
  uint32_t id = 0;
  std::chrono::milliseconds age{};
};

// `query` is "viewer=ID&age_ms=AGE". Any other gives the default.
ViewerInstance parse_viewer_instance(std::string_view query);

enum class SessionAccess : uint8_t {
  kValid,
  kEnded,
  kReplaced,  // By another viewer.
};

struct TicketSession {
  uint32_t viewer_id = 0;
  WallTime viewer_open_time;
  SessionAccess access = SessionAccess::kValid;
};

class TicketSessions {
 public:
  // `session` must stay at its address until remove_session.
  void add_session(WallTime now, size_t limit, TicketSession& session);
  void remove_session(const TicketSession& session) { std::erase(sessions_, &session); }
  // Sets the access of the sessions that it ends. Call it about twice a second.
  void end_excess_sessions(WallTime now, size_t limit);

  [[nodiscard]] bool refuses_sessions(size_t limit) const;
  // Whether a new object would behave alike.
  [[nodiscard]] bool is_unused() const {
    return sessions_.empty() && !had_excess_ && overlap_balance_ >= kSessionOverlap;
  }

 private:
  void update_balance(WallTime now, size_t limit);
  void end_one_session();

  std::vector<TicketSession*> sessions_;  // In order of arrival.
  std::chrono::duration<double> overlap_balance_ = kSessionOverlap;
  WallTime update_time_;
  bool had_excess_ = false;  // At update_time_.
};

}  // namespace viewcast
