#include "core/data_tracks/data_subscriber_table.h"

#include <algorithm>
#include <ranges>

#include "core/data_tracks/data_publishers.h"
#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

bool is_valid_pattern(const DataTrackId& pattern) {
  return pattern.name == kDataWildcard || is_valid_name(pattern.name);
}

}  // namespace

bool DataSubscriberTable::receive_request(TimePoint now, PeerId peer, ByteSpan bytes) {
  const auto request = decode_message<DataRequest>(bytes);
  if (!request || request->tracks.size() > kMaxDataTrackCount || !has_valid_names(request->tracks)) return false;
  if (request->patterns.size() > kMaxDataTrackCount || !std::ranges::all_of(request->patterns, is_valid_pattern))
    return false;
  refused_tracks_[peer].clear();
  for (const size_t index : request->refused_track_indices) {
    if (index < request->tracks.size()) refused_tracks_[peer].insert(request->tracks[index]);
  }
  if (!subscribers_.contains(peer)) {
    for (const DataTrackId& track : request->tracks) {
      if (context_.access->is_permitted(peer, track))
        downlink_.record_initial_request(now, track, refused_tracks_[peer].contains(track));
    }
  }
  subscribers_[peer] = {request->tracks.begin(), request->tracks.end()};
  patterns_[peer] = {request->patterns.begin(), request->patterns.end()};
  apply_patterns(peer);
  return true;
}

void DataSubscriberTable::remove_peer(PeerId peer) {
  subscribers_.erase(peer);
  patterns_.erase(peer);
  refused_tracks_.erase(peer);
}

void DataSubscriberTable::apply_patterns(const DataTrackId& track) {
  for (const PeerId peer : std::views::keys(patterns_)) apply_patterns(peer, track);
}

void DataSubscriberTable::apply_patterns() {
  for (const PeerId peer : std::views::keys(patterns_)) apply_patterns(peer);
}

void DataSubscriberTable::apply_patterns(PeerId peer, const DataTrackId& track) {
  std::set<DataTrackId>& tracks = subscribers_.at(peer);
  if (tracks.size() < kMaxDataTrackCount && matches_data_pattern(patterns_.at(peer), track) &&
      context_.access->is_permitted(peer, track)) {
    tracks.insert(track);
  }
}

void DataSubscriberTable::apply_patterns(PeerId peer) {
  for (const DataTrackId& track : std::views::keys(router_.get_selections())) apply_patterns(peer, track);
}

std::vector<DataAllocator::ViewerRequest> DataSubscriberTable::list_outside_requests(TimePoint now) const {
  std::vector<DataAllocator::ViewerRequest> requests;
  for (const auto& [peer, tracks] : subscribers_) {
    if (!context_.access->is_outside(peer) || !is_client_alive(now, context_, peer)) continue;
    // Copies serve only against loss.
    const bool has_loss = context_.transport.get_path_status(peer).loss_ratio > 0;
    const int max_copy_count = has_loss ? kMaxDataCopyCount : kMinDataCopyCount;
    const auto first_index = std::ssize(requests);
    for (const DataTrackId& track : tracks) {
      const auto selection = router_.get_selections().find(track);
      if (selection == router_.get_selections().end() || !context_.access->is_permitted(peer, track)) continue;
      requests.push_back({.viewer = peer,
                          .track = track,
                          .wire_rate = selection->second.route.descriptor.get_allocated_rate(),
                          .max_copy_count = max_copy_count,
                          .is_refused_by_sibling = !context_.is_serving() && refused_tracks_.at(peer).contains(track)});
    }
    // On a line that is too slow for one copy of each track, the smallest come first.
    if (std::optional<BitRate> free_rate = sender_.get_viewer_rate_limit(peer)) {
      auto request = requests.begin() + first_index;
      std::ranges::stable_sort(request, requests.end(), {}, &DataAllocator::ViewerRequest::wire_rate);
      for (; request != requests.end() && request->wire_rate <= *free_rate; ++request) *free_rate -= request->wire_rate;
      requests.erase(request, requests.end());
    }
  }
  std::ranges::stable_partition(requests, [this](const DataAllocator::ViewerRequest& request) {
    return !refused_tracks_.at(request.viewer).contains(request.track);
  });
  return requests;
}

}  // namespace viewcast
