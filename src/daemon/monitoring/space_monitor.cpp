#include "daemon/monitoring/space_monitor.h"

#include <fmt/core.h>

#include <algorithm>

#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/site_usage.h"
#include "daemon/monitoring/view_shares.h"

namespace viewcast {
namespace {

// A site that was stopped and has not returned by then counts as closed.
constexpr Duration kStoppedSiteTimeout = 1h;
constexpr Duration kMaxStatusGap = 1s + ProblemTracker::kConfirmationDelay;

SiteSample sample_site(const GatewayStatus& gateway) {
  SiteSample sample{.uplink_rate = SiteUsage(gateway).get_uplink_rate(), .uplink_capacity = gateway.uplink_capacity};
  for (const CameraStatus& camera : gateway.cameras) sample.publishing_camera_count += camera.is_publishing ? 1 : 0;
  sample.quality = get_site_quality(gateway);
  for (const ViewerStatus& viewer : gateway.viewers) {
    for (const StreamStatus& refusal : list_refusals(viewer)) {
      if (!viewer.is_paused && !is_intended_refusal(refusal.detail.cause)) ++sample.refused_stream_count;
    }
  }
  return sample;
}

SiteSample combine_samples(const std::vector<SiteSample>& samples) {
  SiteSample result{.uplink_capacity = samples.back().uplink_capacity, .publishing_camera_count = UINT32_MAX};
  const auto quality_count = static_cast<float>(
      std::ranges::count_if(samples, [](const SiteSample& sample) { return sample.quality.has_value(); }));
  for (const SiteSample& sample : samples) {
    if (sample.quality) result.quality = result.quality.value_or(0) + (*sample.quality / quality_count);
    result.uplink_rate += sample.uplink_rate / static_cast<double>(samples.size());
    result.refused_stream_count = std::max(result.refused_stream_count, sample.refused_stream_count);
    result.publishing_camera_count = std::min(result.publishing_camera_count, sample.publishing_camera_count);
  }
  return result;
}

void keep_newest_samples(SiteSeries& series, size_t count) {
  series.samples.erase(series.samples.begin(),
                       series.samples.end() - static_cast<ptrdiff_t>(std::min(count, series.samples.size())));
}

bool has_isolation(const std::vector<Problem>& problems) {
  return std::ranges::count(problems, "site_isolated", &Problem::kind) > 0;
}

std::vector<Problem> diagnose_state_directory(const SpaceStatus& status) {
  if (status.state_error.empty()) return {};
  const std::string subject = fmt::format("gateway {}", status.gateway.gateway_index);
  return {{"state_unwritable", Severity::kWarning, status.gateway.site_name, subject,
           fmt::format("{} cannot store an `air off` or a revocation: {}", subject, status.state_error),
           "Free space in its state directory, and run `viewcast doctor` on it."}};
}

bool is_full_line_warning(const Problem& problem) {
  constexpr std::array kKinds{"uplink_full", "downlink_full", "link_full"};
  return problem.severity == Severity::kWarning && std::ranges::count(kKinds, problem.kind) > 0;
}

// The line that a refusal names can change faster than a problem is confirmed. The confirmed line then stays in
// `problems`, because its viewers still lack streams.
void add_superseded_lines(const ProblemTracker& tracker, std::vector<Problem>& problems) {
  const std::vector<Problem> confirmed_problems = tracker.list_problems();
  std::set<std::string> viewer_site_names;
  for (const Problem& problem : problems) {
    if (is_full_line_warning(problem) &&
        std::ranges::count(confirmed_problems, problem.get_key(), &Problem::get_key) == 0)
      viewer_site_names.insert(problem.cost.viewer_site_names.begin(), problem.cost.viewer_site_names.end());
  }
  const auto lacks_streams = [&](const std::string& site_name) { return viewer_site_names.contains(site_name); };
  for (const Problem& line : tracker.list_observed_problems()) {
    if (is_full_line_warning(line) && std::ranges::any_of(line.cost.viewer_site_names, lacks_streams) &&
        std::ranges::count(problems, line.get_key(), &Problem::get_key) == 0) {
      problems.push_back(line);
    }
  }
}

}  // namespace

void SpaceMonitor::record_status(SpaceStatus status) {
  if (history_.start_time == kNever) history_.start_time = history_.sample_time = status.time;
  Duration max_report_age{};
  for (const GatewayStatus* gateway : status.list_gateways())
    max_report_age = std::max(max_report_age, gateway->report_age);
  const std::set<StreamId> stopped_streams =
      mark_outages(status, status.time - max_report_age - ProblemTracker::kConfirmationDelay);
  auto [problems, link_events] = link_monitor_.record_status(status);
  link_monitor_.attribute_faults_to_uplinks(status);
  link_monitor_.attribute_refusals_to_downlinks(status);
  for (Problem& event : link_events) tracker_.add_event(std::move(event));
  std::ranges::move(edge_monitor_.record_status(status), std::back_inserter(problems));
  std::ranges::move(diagnose_space(status, stopped_streams), std::back_inserter(problems));
  std::ranges::move(diagnose_state_directory(status), std::back_inserter(problems));
  remove_isolation_symptoms(status, problems);
  add_superseded_lines(tracker_, problems);
  if (status.active_index) remove_closed_sites(status.time, problems);
  const bool was_isolated = has_isolation(list_problems());
  tracker_.record_problems(status.time, std::move(problems), max_report_age);
  // A site that is still absent when the isolation ends has been so for longer than kConfirmationDelay.
  if (was_isolated && !has_isolation(list_problems())) tracker_.confirm_observations("site_down");
  record_own_outage(status);
  record_takeovers(status);
  record_samples(status);
}

std::set<StreamId> SpaceMonitor::mark_outages(SpaceStatus& status, TimePoint start_time) {
  std::set<StreamId> streams;
  const auto mark_report = [&](GatewayStatus& report, uint16_t active_index) {
    OutageReader& reader = outage_readers_[report.site_name];
    reader.mark_outages(status.time, report, active_index);
    for (const uint16_t index : reader.list_stopped_cameras(start_time))
      streams.insert({make_site_id(report.site_name), index});
  };
  if (status.active_index) mark_report(status.gateway, *status.active_index);
  for (GatewayStatus& report : status.remote_gateways) mark_report(report, report.gateway_index);
  return streams;
}

// The links of a site that is cut off fail and return one by one, and meanwhile they, or the sites at their other ends,
// appear to be at fault. A site whose outage was confirmed before stays down.
void SpaceMonitor::remove_isolation_symptoms(const SpaceStatus& status, std::vector<Problem>& problems) {
  const bool is_isolated = has_isolation(problems);
  std::set<Problem::Key> outage_keys;
  for (const Problem& outage : tracker_.list_observed_problems()) {
    if (outage.kind != "site_down") continue;
    outage_keys.insert(outage.get_key());
    if (is_isolated && std::ranges::count(status.gateway.sites, outage.site_name, &SiteStatus::site_name) > 0)
      problems.push_back(outage);
  }
  for (const Problem& outage : tracker_.list_problems()) {
    if (outage.kind != "site_down") continue;
    std::erase_if(problems, [&](const Problem& problem) {
      return problem.kind == "no_path" && problem.site_name == outage.site_name;
    });
  }
  if (is_isolated) isolation_time_ = status.time;
  if (status.time > isolation_time_ + ProblemTracker::kConfirmationDelay) return;
  const auto is_symptom = [&](const Problem& problem) {
    constexpr std::array kKinds{"site_down", "no_report", "no_path", "link_down", "stream_missing"};
    return std::ranges::count(kKinds, problem.kind) > 0 && !outage_keys.contains(problem.get_key());
  };
  std::erase_if(problems, is_symptom);
  tracker_.discard_observations(is_symptom);
}

void SpaceMonitor::remove_closed_sites(TimePoint now, std::vector<Problem>& problems) {
  auto previous_times = std::exchange(stop_times_, {});
  std::erase_if(problems, [&](const Problem& problem) {
    if (problem.kind != "site_stopped") return false;
    const TimePoint stop_time = previous_times.try_emplace(problem.site_name, now).first->second;
    stop_times_[problem.site_name] = stop_time;
    return now > stop_time + kStoppedSiteTimeout;
  });
}

// A gateway that hangs or is suspended yields no status, so it sees its outage only afterwards, as a gap.
void SpaceMonitor::record_own_outage(const SpaceStatus& status) {
  const TimePoint previous_time = std::exchange(status_time_, status.time);
  if (status.time - kMaxStatusGap <= previous_time) return;
  const std::string subject = fmt::format("gateway {}", status.gateway.gateway_index);
  tracker_.add_event({.kind = "gateway_down",
                      .site_name = status.gateway.site_name,
                      .subject = subject,
                      .description = subject + " does not respond, because it hangs or is suspended",
                      .start_time = previous_time,
                      .end_time = status.time});
}

void SpaceMonitor::record_takeovers(const SpaceStatus& status) {
  for (const GatewayStatus* gateway : status.list_gateways()) {
    const std::optional<uint16_t> index = status.get_active_index(*gateway);
    if (!index) continue;
    const uint16_t previous_index =
        std::exchange(active_indexes_.try_emplace(gateway->site_name, *index).first->second, *index);
    if (previous_index == *index) continue;
    tracker_.add_event({.kind = "takeover",
                        .severity = Severity::kNotice,
                        .site_name = gateway->site_name,
                        .subject = fmt::format("gateway {}", *index),
                        .description = fmt::format("gateway {} took over from gateway {}", *index, previous_index),
                        .start_time = status.time,
                        .end_time = status.time});
  }
}

void SpaceMonitor::record_samples(const SpaceStatus& status) {
  for (const GatewayStatus* gateway : status.list_gateways()) {
    if (status.get_active_index(*gateway)) interval_samples_[gateway->site_name].push_back(sample_site(*gateway));
  }
  const int64_t interval_count = (status.time - history_.sample_time) / SpaceHistory::kSampleInterval;
  if (interval_count <= 0) return;
  history_.sample_time += interval_count * SpaceHistory::kSampleInterval;
  for (SiteSeries& series : history_.series) {
    series.samples.resize(series.samples.size() + std::min<size_t>(interval_count, SpaceHistory::kMaxSampleCount));
    keep_newest_samples(series, SpaceHistory::kMaxSampleCount);
  }
  for (const GatewayStatus* gateway : status.list_gateways()) {
    if (!status.get_active_index(*gateway)) continue;
    auto series = std::ranges::find(history_.series, gateway->site_name, &SiteSeries::site_name);
    if (series == history_.series.end()) series = history_.series.insert(series, {gateway->site_name, {std::nullopt}});
    series->samples.back() = combine_samples(interval_samples_.at(gateway->site_name));
  }
  interval_samples_.clear();
}

std::vector<Problem> SpaceMonitor::list_current_problems(const SpaceStatus& status) const {
  const auto is_own_air_notice = [&](const Problem& problem) {
    return problem.kind == "off_air" && problem.site_name == status.gateway.site_name;
  };
  std::vector<Problem> notices = diagnose_air_state(status.gateway);
  std::vector<Problem> problems = list_problems();
  std::erase_if(problems, [&](const Problem& problem) {
    return is_own_air_notice(problem) && std::ranges::count(notices, problem.get_key(), &Problem::get_key) == 0;
  });
  for (Problem& notice : notices) {
    notice.start_time = status.time;
    const auto problem = std::ranges::find(problems, notice.get_key(), &Problem::get_key);
    if (problem == problems.end()) {
      problems.push_back(std::move(notice));
    } else {
      problem->remedy = std::move(notice.remedy);
    }
  }
  return problems;
}

SpaceHistory SpaceMonitor::get_history() const {
  SpaceHistory history = history_;
  history.events = tracker_.list_events();
  return history;
}

ByteVector SpaceMonitor::save_history() const {
  SpaceHistory history = get_history();
  for (size_t count = SpaceHistory::kMaxSampleCount / 2; count > 0; count /= 2) {
    ByteVector bytes = encode_message(history);
    if (bytes.size() <= StatusExchange::kMaxHistorySize) return bytes;
    for (SiteSeries& series : history.series) keep_newest_samples(series, count);
    history.events.resize(std::min(history.events.size(), 4 * count));
  }
  return {};
}

void SpaceMonitor::load_history(TimePoint now, const SiblingHistory& sibling_history) {
  const Duration offset = sibling_history.clock_offset;
  auto history = decode_message<SpaceHistory>(sibling_history.bytes);
  if (!history || history->start_time + offset >= std::min(now, history_.start_time)) return;
  history->start_time += offset;
  history->sample_time = std::min(now, history->sample_time + offset);
  for (Problem& event : history->events) {
    event.start_time += offset;
    if (event.end_time) *event.end_time += offset;
  }
  tracker_.load_events(now, std::exchange(history->events, {}));
  history_ = std::move(*history);
}

}  // namespace viewcast
