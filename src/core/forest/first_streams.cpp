#include "core/forest/first_streams.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <utility>

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kRiseInterval = 250ms;  // About the time that a parent takes to answer a bid.
constexpr Duration kFallInterval = 3s;
constexpr float kMaxExponent = 7.99F;
// A viewer that has a local stream must not outbid one that has no stream at all.
constexpr float kMaxLocalExponent = 4.99F;
constexpr float kMaxLargeSpaceExponent = 2.99F;
// Of a member's value, for a stream that would replace its granted one.
constexpr float kTargetShare = 0.8F;
constexpr float kMaxWeight = 1;  // Of a rank.

struct Member {
  const RemoteView* view = nullptr;
  float value = 0;
};

bool is_blank(const RemoteView& view) {
  return !view.streams.empty() && std::ranges::all_of(view.streams, [](const RemoteStream& stream) {
    return stream.state == GrantState::kRefused;
  });
}

bool has_grants_from_two_sites(const RemoteView& view) {
  const auto first = std::ranges::find(view.streams, GrantState::kGranted, &RemoteStream::state);
  return std::any_of(first, view.streams.end(), [&](const RemoteStream& stream) {
    return stream.state == GrantState::kGranted && stream.stream.site != first->stream.site;
  });
}

// At the site's own downlink, a higher value would override the DownlinkScheduler.
float get_max_exponent(const RemoteView& view, float exponent, bool is_large_space) {
  if (is_large_space) return kMaxLargeSpaceExponent;
  const float max_exponent = view.has_local_stream ? kMaxLocalExponent : kMaxExponent;
  const bool is_at_downlink = std::ranges::any_of(view.streams, &RemoteStream::is_refused_by_downlink);
  return is_at_downlink ? std::clamp(exponent, kMaxLargeSpaceExponent, max_exponent) : max_exponent;
}

// Returns a stream for each of `members`, of those for which is_eligible(stream, summed value of its members) holds.
std::vector<std::optional<StreamId>> cover_members(std::span<const Member> members, const auto& is_eligible) {
  std::map<StreamId, std::vector<std::pair<size_t, const RemoteStream*>>> rankers;
  for (size_t index = 0; index < members.size(); ++index) {
    for (const RemoteStream& stream : members[index].view->streams) rankers[stream.stream].emplace_back(index, &stream);
  }
  std::vector<std::optional<StreamId>> cover(members.size());
  // The values of the uncovered members, and then their weights. Among equal values, a granted stream stays.
  const auto compute_gain = [&](StreamId stream) {
    std::pair gain(0.F, 0.F);
    for (const auto& [index, entry] : rankers.at(stream)) {
      if (!cover[index] && is_eligible(*entry, kInfiniteCost))
        gain = {gain.first + members[index].value,
                gain.second + entry->weight + (entry->state == GrantState::kGranted ? kMaxWeight : 0)};
    }
    return gain;
  };
  // Gains only fall, so one that is still the highest after its update is the best.
  std::priority_queue<std::pair<std::pair<float, float>, StreamId>> queue;
  for (const auto& [stream, entries] : rankers) queue.emplace(compute_gain(stream), stream);
  while (!queue.empty()) {
    const auto [previous_gain, stream] = queue.top();
    queue.pop();
    if (const auto gain = compute_gain(stream); gain < previous_gain) {
      queue.emplace(gain, stream);
      continue;
    }
    for (const auto& [index, entry] : rankers.at(stream)) {
      if (!cover[index] && is_eligible(*entry, previous_gain.first)) cover[index] = stream;
    }
  }
  return cover;
}

}  // namespace

bool FirstStreams::update_bids(Duration elapsed, std::span<const RemoteView> views, bool are_views_changing,
                               bool is_large_space) {
  std::map<PeerId, Viewer> viewers;
  std::map<PeerId, float> blank_costs;
  std::vector<Member> members;
  for (const RemoteView& view : views) {
    Viewer& viewer = viewers[view.viewer] = std::move(viewers_[view.viewer]);
    std::vector<StreamId> streams(view.streams.size());
    std::ranges::transform(view.streams, streams.begin(), &RemoteStream::stream);
    viewer.constant_time = streams == viewer.streams ? viewer.constant_time + elapsed : 0us;
    viewer.streams = std::move(streams);
    float& exponent = viewer.exponent;
    const float max_exponent = get_max_exponent(view, exponent, is_large_space);
    // In a small space, the changes of other views would make a viewer blank again and again.
    if (is_blank(view)) {
      exponent += static_cast<float>(to_seconds(elapsed) / to_seconds(kRiseInterval));
    } else if (are_views_changing && (is_large_space || viewer.constant_time < 2 * kFallInterval)) {
      exponent -= static_cast<float>(to_seconds(elapsed) / to_seconds(kFallInterval));
    }
    exponent = std::clamp(exponent, 0.F, max_exponent);
    if (exponent < 1 || view.streams.empty()) continue;
    const float value = kBlankCost * std::exp2(std::floor(exponent));
    if (is_large_space) {
      blank_costs[view.viewer] = value;
    } else if (!has_grants_from_two_sites(view)) {
      members.push_back({&view, value});
    }
  }
  viewers_ = std::move(viewers);
  std::map<std::pair<PeerId, StreamId>, float> values;
  const auto held_streams = cover_members(
      members, [](const RemoteStream& stream, float /*value*/) { return stream.state == GrantState::kGranted; });
  const auto target_streams = cover_members(
      members, [](const RemoteStream& stream, float value) { return stream.min_bid < value * kTargetShare; });
  for (size_t index = 0; index < members.size(); ++index) {
    const auto& [view, value] = members[index];
    const std::optional target = target_streams[index] ? target_streams[index] : find_essential_stream(*view);
    if (target) values[{view->viewer, *target}] = held_streams[index] ? value * kTargetShare : value;
    if (held_streams[index]) values[{view->viewer, *held_streams[index]}] = value;
  }
  const bool has_changed = values != values_ || blank_costs != blank_costs_;
  values_ = std::move(values);
  blank_costs_ = std::move(blank_costs);
  return has_changed;
}

float FirstStreams::get_blank_cost(PeerId viewer) const {
  const auto entry = blank_costs_.find(viewer);
  return entry == blank_costs_.end() ? kBlankCost : entry->second;
}

float FirstStreams::get_value(PeerId viewer, StreamId stream) const {
  const auto entry = values_.find({viewer, stream});
  return entry == values_.end() ? 0 : entry->second;
}

}  // namespace viewcast
