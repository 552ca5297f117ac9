#include "platform/tickets/ticket_sessions.h"

#include <algorithm>
#include <charconv>
#include <unordered_map>
#include <utility>

namespace viewcast {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kMaxCheckInterval{1};

// Removes `key` and the number that follows it from the start of `text`.
bool take_number(std::string_view& text, std::string_view key, uint32_t& number) {
  if (!text.starts_with(key)) return false;
  const auto [end, error] = std::from_chars(text.data() + key.size(), text.data() + text.size(), number);
  text.remove_prefix(static_cast<size_t>(end - text.data()));
  return error == std::errc();
}

}  // namespace

ViewerInstance parse_viewer_instance(std::string_view query) {
  uint32_t id = 0;
  uint32_t age_ms = 0;
  if (!take_number(query, "viewer=", id) || !take_number(query, "&age_ms=", age_ms)) return {};
  return {.id = id, .age = std::chrono::milliseconds(age_ms)};
}

void TicketSessions::add_session(WallTime now, size_t limit, TicketSession& session) {
  update_balance(now, limit);
  sessions_.push_back(&session);
  end_excess_sessions(now, limit);
}

void TicketSessions::update_balance(WallTime now, size_t limit) {
  const Seconds elapsed = std::max<Seconds>(now - std::exchange(update_time_, now), {});
  // An excess that has ended since the last update lasted no longer than the interval of the checks.
  const Seconds ended_excess_time = had_excess_ ? std::min(elapsed, kMaxCheckInterval) : Seconds();
  const Seconds excess_time = sessions_.size() > limit ? elapsed : ended_excess_time;
  const Seconds refill_time = (elapsed - excess_time) * (Seconds(kSessionOverlap) / kOverlapInterval);
  overlap_balance_ -= std::min(excess_time, std::max(overlap_balance_, {}));
  overlap_balance_ = std::min<Seconds>(overlap_balance_ + refill_time, kSessionOverlap);
}

void TicketSessions::end_excess_sessions(WallTime now, size_t limit) {
  update_balance(now, limit);
  while (sessions_.size() > (overlap_balance_ > Seconds() ? 2 * limit : limit)) end_one_session();
  had_excess_ = sessions_.size() > limit;
}

void TicketSessions::end_one_session() {
  std::unordered_map<uint32_t, size_t> session_counts;
  for (const TicketSession* session : sessions_) ++session_counts[session->viewer_id];
  auto session =
      std::ranges::find_if(sessions_, [&](const auto* entry) { return session_counts[entry->viewer_id] > 1; });
  const bool is_last_of_viewer = session == sessions_.end();
  if (is_last_of_viewer) session = std::ranges::min_element(sessions_, {}, &TicketSession::viewer_open_time);
  (*session)->access = is_last_of_viewer ? SessionAccess::kReplaced : SessionAccess::kEnded;
  sessions_.erase(session);
  overlap_balance_ -= kMaxCheckInterval;
}

bool TicketSessions::refuses_sessions(size_t limit) const {
  return sessions_.size() >= limit && overlap_balance_ <= -kSessionOverlap;
}

}  // namespace viewcast
