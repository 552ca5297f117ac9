#include "core/gateway/unprovable_sites.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kSyncWindow = 33ms;
// The margins omit the hops inside the sites, which the viewer's error includes.
constexpr Duration kMaxFittingMargin = kSyncWindow * 3 / 4;
constexpr size_t kMaxPairCount = 256;

}  // namespace

void UnprovableSites::record_refusals(std::span<const StreamStatus> refusals) {
  for (const StreamStatus& refusal : refusals) {
    const RefusalDetail& detail = refusal.detail;
    if (detail.cause == RefusalCause::kClockError && detail.delay > kSyncWindow && detail.site != detail.peer_site &&
        pairs_.size() < kMaxPairCount)
      pairs_.insert(std::minmax(detail.site, detail.peer_site));
  }
}

std::set<StreamId> UnprovableSites::update_hidden_streams(std::span<const StreamStatus> ranking,
                                                          const MarginFinder& get_margin) {
  if (pairs_.empty()) return {};
  const auto is_ranked = [&](SiteId site) {
    return std::ranges::count(ranking, site, [](const StreamStatus& status) { return status.stream.site; }) > 0;
  };
  std::erase_if(pairs_, [&](const auto& pair) {
    return !is_ranked(pair.first) || !is_ranked(pair.second) ||
           get_margin(pair.first) + get_margin(pair.second) <= kMaxFittingMargin;
  });
  std::set<StreamId> streams;
  const auto top = std::ranges::find_if_not(ranking, is_refusal, &StreamStatus::state);
  for (auto status = top; status != ranking.end(); ++status) {
    if (pairs_.contains(std::minmax(top->stream.site, status->stream.site))) streams.insert(status->stream);
  }
  return streams;
}

}  // namespace viewcast
