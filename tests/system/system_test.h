// A fixture that runs whole systems in the simulator. Every run is checked against the four promises. A scenario
// with events runs a second time without a time source.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "lab/checker/checker.h"
#include "lab/scenario/scenario_builder.h"
#include "lab/simulator/simulation.h"

namespace viewcast {

class SystemTest : public testing::Test {
 protected:
  // The wire rate of `count` copies of a stream, with control traffic.
  [[nodiscard]] double get_copies_mbps(double count) const { return (count * scenario_.stream.mbps * 1.05) + 0.2; }

  void add_event(double time_s, std::optional<double> duration_s, scenario::Action action) {
    scenario_.events.push_back({time_s, duration_s, std::move(action)});
    std::ranges::stable_sort(scenario_.events, {}, &scenario::Event::time_s);
  }

  void add_link_change(double time_s, double scenario::LinkSettings::* field, double value, size_t link_index = 0) {
    add_event(time_s, {},
              scenario::SetLink{scenario_.links.at(link_index).site_indexes, make_link_change(field, value)});
  }

  void start_scenario(double duration_s, const simulator::SimulationOptions& options = {}) {
    scenario_.duration_s = duration_s;
    simulation_ = std::make_unique<simulator::Simulation>(scenario_, options);
  }

  void finish_scenario() {
    simulation_->run_to_end();
    report_ = checker::check_run(scenario_, simulation_->collect_history());
    EXPECT_TRUE(report_.violations.empty()) << format_report_text(report_);
    const auto has_default_reference = [](const scenario::Site& site) {
      return site.wall_clock_error_ms == scenario::kDefaultWallClockErrorMs;
    };
    if (!scenario_.events.empty() && std::ranges::all_of(scenario_.sites, has_default_reference))
      check_promises_without_time_source(scenario_);
  }

  // Viewers get fewer streams then, so only the checker applies, and none of the test's own expectations.
  static void check_promises_without_time_source(scenario::Scenario scenario) {
    for (scenario::Site& site : scenario.sites) site.wall_clock_error_ms.reset();
    simulator::Simulation simulation(scenario);
    simulation.run_to_end();
    const checker::Report report = checker::check_run(scenario, simulation.collect_history());
    EXPECT_TRUE(report.violations.empty()) << "without a time source:\n" << format_report_text(report);
  }

  void run_scenario(double duration_s, const simulator::SimulationOptions& options = {}) {
    start_scenario(duration_s, options);
    finish_scenario();
  }

  // The mean view_quality of the seconds from `start_s` up to `end_s`.
  [[nodiscard]] double get_quality(int start_s, int end_s) const {
    std::vector<double> qualities = report_.scores.quality_by_second;
    qualities.resize(end_s);
    return std::reduce(qualities.begin() + start_s, qualities.end()) / (end_s - start_s);
  }

  [[nodiscard]] const std::vector<history::ViewerEvent>& get_events(const std::string& viewer_name) const {
    return simulation_->collect_history().viewers.at(viewer_name);
  }

  struct Delivery {
    double time_s = 0;
    double capture_time_s = 0;
  };

  [[nodiscard]] std::vector<Delivery> list_deliveries(const std::string& viewer_name, const std::string& stream) const {
    std::map<uint64_t, Duration> capture_times;
    for (const history::CapturedFrame& frame : simulation_->collect_history().frames) {
      if (frame.stream == stream) capture_times[frame.digest] = frame.capture_time;
    }
    std::vector<Delivery> deliveries;
    for (const history::ViewerEvent& event : get_events(viewer_name)) {
      const auto* instant = std::get_if<history::Instant>(&event.detail);
      if (instant == nullptr) continue;
      for (const history::DeliveredFrame& frame : instant->frames) {
        if (frame.stream == stream)
          deliveries.push_back({to_seconds(event.time), to_seconds(capture_times.at(frame.digest))});
      }
    }
    return deliveries;
  }

  // Of the frames that the camera captured from `start_s` up to `end_s`.
  [[nodiscard]] int64_t count_missed_frames(const std::string& viewer_name, const std::string& stream, double start_s,
                                            double end_s) const {
    const auto is_inside = [&](double time_s) { return time_s >= start_s && time_s < end_s; };
    const auto is_counted = [&](const history::CapturedFrame& frame) {
      return frame.stream == stream && is_inside(to_seconds(frame.capture_time));
    };
    const int64_t captured_count = std::ranges::count_if(simulation_->collect_history().frames, is_counted);
    EXPECT_GT(captured_count, 0);
    return captured_count -
           std::ranges::count_if(list_deliveries(viewer_name, stream), is_inside, &Delivery::capture_time_s);
  }

  // The first delivery at or after `start_s`. Its times are infinite if there is none.
  [[nodiscard]] Delivery find_first_delivery(const std::string& viewer_name, const std::string& stream,
                                             double start_s) const {
    const auto deliveries = list_deliveries(viewer_name, stream);
    const auto first = std::ranges::lower_bound(deliveries, start_s, {}, &Delivery::time_s);
    return first != deliveries.end() ? *first : Delivery{HUGE_VAL, HUGE_VAL};
  }

  // "granted", the reason of the refusal, or nothing if the viewer had no status for the stream by `time_s`.
  [[nodiscard]] std::string get_stream_status(const std::string& viewer_name, const std::string& stream,
                                              double time_s) const {
    std::string result;
    for (const history::ViewerEvent& event : get_events(viewer_name)) {
      const auto* status = std::get_if<history::StreamStatus>(&event.detail);
      if (status == nullptr || status->stream != stream || to_seconds(event.time) > time_s) continue;
      result = status->is_granted ? "granted" : status->reason;
    }
    return result;
  }

  scenario::Scenario scenario_ = scenario::make_mesh_scenario(2);
  std::unique_ptr<simulator::Simulation> simulation_;
  checker::Report report_;
};

}  // namespace viewcast
