// What the tests with random input share: their random choices, and the history that the independent checker judges.
#pragma once

#include "core/base/random.h"
#include "core/playout/playout_driver.h"
#include "lab/checker/checker.h"
#include "lab/scenario/scenario.h"

namespace viewcast {

inline constexpr std::array kSiteNames{"local", "remote", "third"};

inline std::string get_name(StreamId stream) {
  return std::string(*std::ranges::find(kSiteNames, stream.site, make_site_id)) + '/' +
         std::to_string(stream.camera_index);
}

inline history::ViewerEvent make_history_event(const TimedEvent& timed) {
  const ViewerEvent& event = timed.event;
  history::ViewerEvent result{timed.time.time_since_epoch()};
  auto& detail = result.detail;
  const bool is_granted = event.reason == RefusalReason::kNone;
  const std::string reason = is_granted ? "" : get_reason_name(event.reason);
  history::ViewSent sent{.view_id = event.view_id};
  std::ranges::transform(event.ranking, std::back_inserter(sent.ranking), get_name);
  history::Instant instant{.view_id = event.view_id};
  for (const PlayoutFrame& frame : event.frames) {
    instant.frames.push_back({.stream = get_name(frame.stream), .digest = PlayoutDriver::read_digest(frame.payload)});
    for (const FrameLayer& layer : frame.upper_layers) {
      instant.frames.back().upper_digests.push_back(PlayoutDriver::read_digest(layer.payload));
    }
  }
  instant.timing = {event.is_deadline_verified, event.is_window_verified, event.worst_case_spread};
  using Type = ViewerEvent::Type;
  if (event.type == Type::kViewSent) detail = sent;
  if (event.type == Type::kViewAcked) detail = history::ViewAcked{event.view_id};
  if (event.type == Type::kViewRefused) detail = history::ViewRefused{event.view_id, reason};
  if (event.type == Type::kStreamStatus) detail = history::StreamStatus{get_name(event.stream), is_granted, reason};
  if (event.type == Type::kInstant) detail = instant;
  return result;
}

class RandomChoices {
 protected:
  explicit RandomChoices(uint64_t seed) : random_(seed) {}

  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return *(choices.begin() + random_.draw_index(choices.size()));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return from_seconds(random_.draw_uniform(to_seconds(minimum), to_seconds(maximum)));
  }

  Random random_;
};

}  // namespace viewcast
