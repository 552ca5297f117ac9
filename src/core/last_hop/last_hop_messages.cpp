#include "core/last_hop/last_hop_messages.h"

namespace viewcast {
namespace {

void add_counts(std::map<DataTrackId, int32_t>& counts, const std::map<DataTrackId, int32_t>& changes) {
  for (const auto& [track, change] : changes) add_track_count(counts, track, change);
}

}  // namespace

void add_track_count(std::map<DataTrackId, int32_t>& counts, const DataTrackId& track, int32_t change) {
  const auto entry = counts.try_emplace(track).first;
  entry->second += change;
  if (entry->second == 0) counts.erase(entry);
}

void StreamAudience::add_demand(const StreamAudience& other, int factor) {
  listing_count += factor * other.listing_count;
  for (size_t layer = 0; layer < kMaxLayerCount; ++layer) {
    viewer_counts.at(layer) += factor * other.viewer_counts.at(layer);
    weights.at(layer) += factor * other.weights.at(layer);
  }
  whole_frame_weight += factor * other.whole_frame_weight;
  predicted_weight += factor * other.predicted_weight;
}

void AudienceDemand::add_stream_demand(StreamId stream, const StreamAudience& change, int factor) {
  const auto entry = streams.try_emplace(stream).first;
  entry->second.add_demand(change, factor);
  if (entry->second == StreamAudience{}) streams.erase(entry);
}

void AudienceDemand::add_demand(const AudienceDemand& change) {
  for (const auto& [stream, audience] : change.streams) add_stream_demand(stream, audience);
  add_track_demand(change);
}

void AudienceDemand::add_track_demand(const AudienceDemand& change) {
  layout_count += change.layout_count;
  catalog_count += change.catalog_count;
  add_counts(data_tracks, change.data_tracks);
  add_counts(data_patterns, change.data_patterns);
}

}  // namespace viewcast
