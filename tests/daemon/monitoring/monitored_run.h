// A simulated space with a SiteMeter at each site, and a SpaceMonitor at the first.
#pragma once

#include <nlohmann/json.hpp>

#include "daemon/monitoring/site_meter.h"
#include "daemon/monitoring/space_monitor.h"
#include "daemon/monitoring/status_recorder.h"
#include "lab/scenario/scenario_file.h"
#include "lab/simulator/simulation.h"

namespace viewcast {

inline constexpr const char* kScenario = R"({
  "name": "monitor", "duration_s": 90, "queue_ms": 150, "stream": {"mbps": 1},
  "sites": [{"name": "a", "camera_count": 1, "uplink_mbps": 20, "downlink_mbps": 20},
            {"name": "b", "camera_count": 3, "uplink_mbps": 20, "downlink_mbps": 20},
            {"name": "c", "camera_count": 1, "uplink_mbps": 20, "downlink_mbps": 20}],
  "links": [{"sites": ["a", "b"], "mbps": 20, "delay_ms": 20}, {"sites": ["a", "c"], "mbps": 20, "delay_ms": 20},
            {"sites": ["b", "c"], "mbps": 20, "delay_ms": 20}],
  "viewers": [{"name": "wall", "site": "c", "last_hop": {"mbps": 20, "delay_ms": 1},
               "rankings": [{"time_s": 0, "streams": ["b/0", "b/1", "b/2"]}]}]})";

// "KIND SITE: DESCRIPTION[ (repeatedly)][; COST]" for each problem of at least min_severity.
inline std::vector<std::string> describe_faults(const std::vector<Problem>& problems,
                                                Severity min_severity = Severity::kWarning) {
  std::vector<std::string> lines;
  for (const Problem& problem : problems) {
    if (problem.severity < min_severity) continue;
    lines.push_back(problem.kind + " " + problem.site_name + ": " + problem.description);
    if (problem.is_recurring) lines.back() += " (repeatedly)";
    if (problem.cost.viewer_count > 0) lines.back() += "; " + format_cost(problem.cost);
  }
  return lines;
}

inline scenario::Scenario make_scenario(const std::string& events) {
  auto document = nlohmann::json::parse(kScenario);
  document["events"] = nlohmann::json::parse("[" + events + "]");
  for (auto& event : document["events"]) event.emplace("time_s", 3);
  std::vector<std::string> warnings;
  return scenario::parse_scenario(document.dump(), "monitor.json", warnings);
}

class MonitoredRun {
 public:
  explicit MonitoredRun(const scenario::Scenario& scenario, Duration report_interval = 1s)
      : simulation_(scenario), report_interval_(report_interval) {}
  explicit MonitoredRun(const std::string& events, Duration report_interval = 1s)
      : MonitoredRun(make_scenario(events), report_interval) {}

  std::vector<Problem> list_problems_at(Duration end_time) {
    while (time_ < end_time) {
      simulation_.run_until(time_ += SiteMeter::kSampleInterval);
      sample_sites();
    }
    return monitor.list_problems();
  }

  std::vector<std::string> list_faults_at(Duration end_time) { return describe_faults(list_problems_at(end_time)); }

  std::vector<std::string> list_events_at(Duration end_time) {
    list_problems_at(end_time);
    return describe_faults(monitor.get_history().events, Severity::kNotice);
  }

  SpaceMonitor monitor;
  SpaceStatus last_status;
  std::map<size_t, GatewayFile> files;  // By site index.

 private:
  std::optional<GatewayStatus> sample_site(size_t index) {
    if (simulation_.get_scenario().sites[index].is_edge()) return std::nullopt;
    const Gateway* gateway = simulation_.find_active_gateway(index);
    if (gateway == nullptr) return std::nullopt;
    GatewayStatus status = simulation_.get_gateway_status(index, *gateway);
    SiteMeter& meter = meters_[{index, status.gateway_index}];
    meter.record_status(TimePoint(time_), status);
    add_listed_members(status, files[index]);
    meter.add_measurements(status);
    return status;
  }

  // As with the StatusExchange, no report crosses a partition, and the last one stays for 4 s after the next is due.
  void sample_sites() {
    const std::optional<GatewayStatus> own = sample_site(0);
    for (size_t index = 1; index < simulation_.get_scenario().sites.size(); ++index) {
      const std::optional<GatewayStatus> status = sample_site(index);
      const bool is_due = (time_ - 1s) % report_interval_ == 0s || !reports_.contains(index);
      if (is_due && own && status && std::max(own->remote_silence, status->remote_silence) < 400ms)
        reports_[index] = {time_, *status};
    }
    std::erase_if(reports_, [this](const auto& entry) { return time_ > entry.second.first + report_interval_ + 4s; });
    if (!own || time_ % 1s != 0s) return;
    std::vector<GatewayStatus> reports;
    for (const auto& [index, report] : reports_) reports.emplace_back(report.second).report_age = time_ - report.first;
    last_status = merge_reports(TimePoint(time_), *own, reports);
    monitor.record_status(last_status);
  }

  simulator::Simulation simulation_;
  Duration report_interval_;
  Duration time_{};
  std::map<std::pair<size_t, uint16_t>, SiteMeter> meters_;
  std::map<size_t, std::pair<Duration, GatewayStatus>> reports_;
};

}  // namespace viewcast
