// A faultless hand-made run for the checker's tests, with functions that plant faults in it.
//
// Viewer "v0" at site a ranks b/0, b/1 and b/2 from time 0. Cameras capture 10 times a second, and each instant arrives
// 80 ms after capture, over a 30 ms link.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>

#include "lab/checker/checker.h"
#include "lab/scenario/scenario_builder.h"

namespace viewcast::checker {

class RecordedRun : public testing::Test {
 protected:
  static constexpr int kTickCount = 200;
  static constexpr Duration kPeriod = 100ms;
  static constexpr Duration kLatency = 80ms;

  RecordedRun() {
    scenario_.duration_s = 20;
    scenario_.stream.fps = 10;
    scenario::add_viewer(scenario_, 0, ranking_);
    for (const scenario::Site& site : scenario_.sites) {
      for (int index = 0; index < site.camera_count; ++index) {
        for (int tick = 0; tick < kTickCount; ++tick) {
          history_.frames.push_back({scenario::format_stream_name(site, index), tick * kPeriod,
                                     static_cast<uint64_t>(tick),
                                     static_cast<uint32_t>(scenario_.get_mean_frame_size())});
        }
      }
    }
    add_event(0ms, history::ViewSent{1, ranking_});
    add_event(1ms, history::ViewAcked{1});
    for (const std::string& stream : ranking_) grant_stream(2ms, stream);
    for (int tick = 0; tick < kTickCount; ++tick) add_event(get_delivery_time(tick), make_instant(1, tick, ranking_));
  }

  static Duration get_delivery_time(int tick) { return (tick * kPeriod) + kLatency; }

  static history::Instant make_instant(uint64_t view_id, int tick, const std::vector<std::string>& streams) {
    history::Instant instant{.view_id = view_id};
    for (const std::string& stream : streams) instant.frames.push_back({stream, static_cast<uint64_t>(tick)});
    return instant;
  }

  void add_event(Duration time, auto detail) {
    events_.insert(std::ranges::upper_bound(events_, time, {}, &history::ViewerEvent::time), {time, std::move(detail)});
  }
  void grant_stream(Duration time, const std::string& stream) { add_event(time, history::StreamStatus{stream, true}); }
  void refuse_stream(Duration time, const std::string& stream, const std::string& reason) {
    add_event(time, history::StreamStatus{stream, false, reason});
  }

  history::Instant& get_instant(int tick) {
    return std::get<history::Instant>(
        std::ranges::find(events_, get_delivery_time(tick), &history::ViewerEvent::time)->detail);
  }
  history::CapturedFrame& get_frame(const std::string& stream, int tick) {
    return *(std::ranges::find(history_.frames, stream, &history::CapturedFrame::stream) + tick);
  }

  // From first_tick up to, but not including, end_tick.
  void remove_frames(const std::string& stream, int first_tick, int end_tick) {
    for (int tick = first_tick; tick < end_tick; ++tick) {
      std::erase_if(get_instant(tick).frames,
                    [&](const history::DeliveredFrame& frame) { return frame.stream == stream; });
    }
  }
  void remove_instants(int first_tick, int end_tick) {
    std::erase_if(events_, [&](const history::ViewerEvent& event) {
      return std::holds_alternative<history::Instant>(event.detail) && event.time >= get_delivery_time(first_tick) &&
             event.time < get_delivery_time(end_tick);
    });
  }

  // Sends view 2 at 10 s. It takes effect at effective_tick.
  void change_view(const std::vector<std::string>& streams, int effective_tick) {
    scenario_.viewers[0].rankings.push_back({10, streams});
    add_event(10s, history::ViewSent{2, streams});
    add_event(10s + 1ms, history::ViewAcked{2});
    for (const std::string& stream : streams) grant_stream(10s + 2ms, stream);
    for (int tick = effective_tick; tick < kTickCount; ++tick) get_instant(tick) = make_instant(2, tick, streams);
  }

  // Returns the index of the new site, whose only link leads to site b.
  size_t add_edge_site(const std::string& name, double delay_ms) {
    const size_t index = scenario_.sites.size();
    scenario_.sites.push_back(
        {.name = name, .uplink_mbps = 200, .downlink_mbps = 200, .role = scenario::SiteRole::kEdge});
    scenario_.links.push_back({{1, index}, {.mbps = 200, .delay_ms = delay_ms}});
    return index;
  }

  [[nodiscard]] Report check() const { return check_run(scenario_, history_); }
  [[nodiscard]] std::vector<std::string> get_violation_kinds() const {
    std::vector<std::string> kinds;
    for (const auto& [kind, count] : check().violation_counts) kinds.push_back(kind);
    return kinds;
  }

  std::vector<std::string> ranking_{"b/0", "b/1", "b/2"};
  scenario::Scenario scenario_ = scenario::make_mesh_scenario(2);
  history::RunHistory history_;
  std::vector<history::ViewerEvent>& events_ = history_.viewers["v0"];
};

}  // namespace viewcast::checker
