#include "core/viewer/late_sites.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kRetryInterval = 10s;

bool is_unreachable(const StreamStatus& status, RefusalCause cause) {
  return status.state == StreamState::kUnreachable && status.detail.cause == cause;
}

}  // namespace

bool LateSites::record_statuses(TimePoint now, std::span<const StreamStatus> statuses) {
  const auto count_streams = [statuses](SiteId site, const auto& is_match) {
    return std::ranges::count_if(
        statuses, [&](const StreamStatus& status) { return status.stream.site == site && is_match(status); });
  };
  const auto is_slow = [](const StreamStatus& status) { return is_unreachable(status, RefusalCause::kSlowCamera); };
  const auto is_flowing = [](const StreamStatus& status) { return status.state == StreamState::kFlowing; };
  const std::vector<SiteId> previous_sites = list_sites();
  for (const StreamStatus& status : statuses) {
    const SiteId site = status.stream.site;
    const bool is_known = confirmation_times_.contains(site);
    const bool is_late = is_unreachable(status, RefusalCause::kPathTooLong) ||
                         (is_slow(status) && (is_known || count_streams(site, is_slow) > 1));
    if (is_late && (is_known || confirmation_times_.size() < kMaxRankingLength)) confirmation_times_[site] = now;
  }
  std::erase_if(confirmation_times_, [&](const auto& entry) {
    return now > entry.second + kRetryInterval || count_streams(entry.first, is_flowing) > 0;
  });
  return list_sites() != previous_sites;
}

std::vector<SiteId> LateSites::list_sites() const {
  const auto sites = std::views::keys(confirmation_times_);
  return {sites.begin(), sites.end()};
}

}  // namespace viewcast
