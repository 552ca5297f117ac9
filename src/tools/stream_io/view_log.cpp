#include "tools/stream_io/view_log.h"

#include <fmt/format.h>

#include <span>
#include <utility>

#include "platform/log/log.h"

namespace viewcast {

std::string format_refusal(const viewcast_event& event) {
  const char* reason = viewcast_get_reason_name(event.reason);
  return event.detail == nullptr ? reason : fmt::format("{}: {}", reason, event.detail->message);
}

void ViewLog::record_event(const viewcast_event& event) {
  if (event.type == VIEWCAST_EVENT_VIEW_SENT) {
    write_log_line("view {}: {}", event.view_id, fmt::join(std::span(event.ranking, event.ranking_length), " "));
  } else if (event.type == VIEWCAST_EVENT_VIEW_REFUSED) {
    write_log_line("view {}: not yet in effect ({})", event.view_id, format_refusal(event));
  } else if (event.type == VIEWCAST_EVENT_STREAM_STATUS) {
    record_status(event);
  } else if (event.type == VIEWCAST_EVENT_INSTANT) {
    record_timing(event);
  }
}

// A transient refusal and the grant that follows it can recur with each frame, so they are not logged.
void ViewLog::record_status(const viewcast_event& status) {
  if (is_transient_refusal(status)) {
    transient_streams_.insert(status.stream);
    return;
  }
  if (transient_streams_.erase(status.stream) > 0 && status.is_granted) return;
  write_log_line("stream {}: {}", status.stream,
                 status.is_granted ? "granted" : fmt::format("refused ({})", format_refusal(status)));
}

// A change is reported once it has lasted, since a spread near the limit alternates from instant to instant.
void ViewLog::record_timing(const viewcast_event& instant) {
  constexpr uint64_t kMinRepeatCount = 15;
  constexpr std::string_view kTexts[2][2] = {
      {"deadline and synchronization unverified", "deadline unverified, synchronization verified"},
      {"deadline verified, synchronization unverified", "deadline and synchronization verified"}};
  const std::string_view timing = kTexts[instant.is_deadline_verified][instant.is_window_verified];
  repeat_count_ = std::exchange(timing_, timing) == timing ? repeat_count_ + 1 : 0;
  if (timing == reported_timing_ || (!reported_timing_.empty() && repeat_count_ < kMinRepeatCount)) return;
  reported_timing_ = timing;
  write_log_line("timing: {}; worst-case spread {:.1f} ms", timing,
                 static_cast<double>(instant.worst_case_spread_us) / 1000);
}

}  // namespace viewcast
