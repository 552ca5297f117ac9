// Refutes the causes that name a camera's period or phase.
#include <fmt/core.h>

#include <utility>

#include "lab/checker/refutations.h"

namespace viewcast::checker {
namespace {

using namespace scenario;

bool has_recent_interval(const ClaimTruth& truth, const StreamRecord& stream, const auto& is_match) {
  const auto is_matching_pair = [&](const history::CapturedFrame* first, const history::CapturedFrame* second) {
    return truth.window.contains(second->capture_time) && is_match(second->capture_time - first->capture_time);
  };
  return std::ranges::adjacent_find(stream.frames, is_matching_pair) != stream.frames.end();
}

bool was_requested(const ClaimTruth& truth, StreamIndex stream) {
  return std::ranges::any_of(truth.requests[truth.claim.viewer.site_index], [&](const Request& request) {
    return request.interval.overlaps(truth.window) && std::ranges::count(request.ranking, stream) > 0;
  });
}

// A change of phase gives a camera other intervals than its frame rate does. Returns whether the histories have
// `interval` for the stream, and a clearly different one for another camera. A faster camera is between its captures
// in an instant of a slower one, which the viewer's site must have requested.
bool is_recorded_interval(const ClaimTruth& truth, Duration interval) {
  const auto is_close = [&](Duration other) { return std::chrono::abs(other - interval) <= interval / 16; };
  const auto is_shorter = [&](Duration other) { return other <= interval * 15 / 16; };
  const auto is_longer = [&](Duration other) { return interval <= other * 15 / 16; };
  if (!has_recent_interval(truth, truth.claim.stream, is_close)) return false;
  for (size_t site_index = 0; site_index < truth.scenario.sites.size(); ++site_index) {
    for (int index = 0; index < truth.scenario.sites[site_index].camera_count; ++index) {
      const StreamIndex stream = truth.run.get_first_stream(site_index) + index;
      const StreamRecord& other = truth.run.get_stream(stream);
      if (&other == &truth.claim.stream) continue;
      if (has_recent_interval(truth, other, is_shorter) ||
          (was_requested(truth, stream) && has_recent_interval(truth, other, is_longer)))
        return true;
    }
  }
  return false;
}

// Whether the viewer added the stream at most `period` before the window, and has had no frame of it since.
bool is_first_frame_pending(const ClaimTruth& truth, Duration period) {
  const std::string& name = truth.claim.stream.name;
  std::optional<Duration> rank_time;
  bool is_ranked = false;
  for (const history::ViewerEvent& event : truth.history.viewers.at(truth.claim.viewer.name)) {
    if (event.time >= truth.claim.time) break;
    if (const auto* view = std::get_if<history::ViewSent>(&event.detail)) {
      if (!std::exchange(is_ranked, std::ranges::count(view->ranking, name) > 0)) rank_time = event.time;
    } else if (const auto* instant = std::get_if<history::Instant>(&event.detail)) {
      if (std::ranges::count(instant->frames, name, &history::DeliveredFrame::stream) > 0) rank_time.reset();
    }
  }
  return rank_time >= truth.window.start - period;
}

}  // namespace

std::string refute_capture_interval(const ClaimTruth& truth) {
  if (is_recorded_interval(truth, truth.detail.delay)) return "";
  const double period_ms = truth.get_max_period_ms();
  const double min_period_ms = 1000 / truth.get_max_camera_setting(&CameraSettings::fps);
  if (to_milliseconds(truth.detail.delay) < min_period_ms * 3 / 4)
    return fmt::format("the period is {:.0f} ms", min_period_ms);
  double max_fps = truth.scenario.stream.fps;
  for (const Event& event : truth.scenario.events) {
    if (const auto* change = std::get_if<SetCamera>(&event.action))
      max_fps = std::max(max_fps, change->fps.value_or(0));
  }
  // In a space below 2 frames per second, a new stream is refused with this cause until its first frame.
  const bool is_possible =
      period_ms > 1000 / max_fps || (period_ms > 500 && is_first_frame_pending(truth, from_milliseconds(period_ms)));
  return is_possible ? refute_delay(truth, period_ms) : "no camera is faster";
}

// A gap is false if every recent capture of the stream has one of each camera at the other site beside it.
std::string refute_phase_gap(const ClaimTruth& truth) {
  constexpr Duration kMinGap = 5ms;
  const auto find_frame = [](const StreamRecord& stream, Duration time) {
    return std::ranges::lower_bound(stream.frames, time, {}, &history::CapturedFrame::capture_time);
  };
  for (int index = 0; index < truth.scenario.sites[truth.peer_site].camera_count; ++index) {
    const StreamRecord& other = truth.run.get_stream(truth.run.get_first_stream(truth.peer_site) + index);
    for (const auto& [first, second] :
         {std::pair(&truth.claim.stream, &other), std::pair(&other, &truth.claim.stream)}) {
      for (auto frame = find_frame(*first, truth.window.start); frame != find_frame(*first, truth.window.end);
           ++frame) {
        const auto nearest = find_frame(*second, (*frame)->capture_time - kMinGap);
        if (nearest == second->frames.end() || (*nearest)->capture_time > (*frame)->capture_time + kMinGap) return "";
      }
    }
  }
  return "the cameras capture within 5 ms of each other";
}

}  // namespace viewcast::checker
