#include "core/wire/shared_data_request.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace viewcast {
namespace {

// Past the limit, it takes the preferred ones, and then the most requested.
std::vector<DataTrackId> select_ids(const SharedDataRequest::RequestCounts& counts,
                                    const std::set<DataTrackId>& preferred_ids) {
  std::vector<std::tuple<bool, int32_t, DataTrackId>> ranking;
  ranking.reserve(counts.size());
  for (const auto& [id, count] : counts) ranking.emplace_back(!preferred_ids.contains(id), -count, id);
  if (ranking.size() > kMaxDataTrackCount) {
    std::ranges::sort(ranking);
    ranking.resize(kMaxDataTrackCount);
  }
  const auto ids = std::views::elements<2>(ranking);
  return {ids.begin(), ids.end()};
}

}  // namespace

bool SharedDataRequest::update_catalog(ByteSpan bytes) {
  std::set<DataTrackId> tracks;
  const DataCatalog catalog = parse_data_catalog(bytes).value_or(DataCatalog{});
  for (const DataRoute& route : catalog.routes) tracks.insert(route.descriptor.get_id());
  return std::exchange(listed_tracks_, tracks) != tracks;
}

DataRequest SharedDataRequest::make_request(const RequestCounts& tracks, const RequestCounts& patterns) const {
  // A pattern only saves the first messages of a new track, because each viewer also names the tracks that match.
  return {.tracks = select_ids(tracks, listed_tracks_), .patterns = select_ids(patterns, {})};
}

}  // namespace viewcast
