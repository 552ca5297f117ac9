#include "lab/report/report_summary.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "lab/report/svg_plot.h"

namespace viewcast::report {
namespace {

std::string describe_promise(const std::string& promise) {
  if (promise == "integrity") return "Integrity: frames arrive unchanged, in order and within the deadline";
  if (promise == "rank_order") return "Rank order: a stream is missing only if it is refused, with the true reason";
  if (promise == "view_change") return "View changes: each takes effect or is refused within 500 ms";
  if (promise == "synchronization") return "Synchronization: the frames of an instant were captured within 33 ms";
  if (promise == "load") return "Load: cameras and viewers do what the scenario says, or else the run is not valid";
  return promise;
}

std::string format_cost_cells(const EventGroup& group) {
  const std::optional<EventCost>& cost = group.cost;
  if (!cost) return R"(<td colspan="4">no quality before it to compare with</td>)";
  std::string recovery = "not reached";
  if (cost->recovery_time_s)
    recovery = cost->recovery_time_s == 0 ? "no drop" : fmt::format("{} s", *cost->recovery_time_s);
  return fmt::format("<td>{}<b>{:.1f}</b></td><td>{:.2f}</td><td>{:.2f}</td><td>{}</td>",
                     group.view_change_burst ? "at most " : "", 100 * cost->lost_quality, cost->reference_quality,
                     cost->lowest_quality, recovery);
}

// Drifting links change their settings many times a second, so a row with a fault only counts those changes.
std::string format_descriptions(const EventGroup& group) {
  constexpr size_t kMaxDescriptionCount = 3;
  const size_t event_count = group.descriptions.size();
  const size_t main_count = group.has_fault() && event_count > kMaxDescriptionCount ? group.fault_count : event_count;
  std::string html;
  for (const std::string& description :
       std::views::take(group.descriptions, std::min(main_count, kMaxDescriptionCount)))
    html += "<div>" + escape_html(description) + "</div>";
  if (main_count > kMaxDescriptionCount)
    html += fmt::format("<div>and {} more</div>", main_count - kMaxDescriptionCount);
  if (main_count < event_count)
    html += fmt::format("<small>Changes of settings in the same seconds, which may share the cost: {}</small>",
                        event_count - main_count);
  return html;
}

}  // namespace

std::string format_verdict(const checker::Report& report, const std::vector<std::string>& warnings) {
  std::map<std::string, size_t> counts_by_promise;
  for (const auto& [kind, count] : report.violation_counts) counts_by_promise[kind.substr(0, kind.find('.'))] += count;
  std::string html;
  if (!counts_by_promise.empty()) {
    html = R"(<h2 class="verdict bad">Failed: the run has violations.</h2>)";
  } else if (report.scores.latency_ms.count == 0) {
    html = R"(<h2 class="verdict bad">No promise was violated, but no frame was delivered in the scored time.</h2>)";
  } else {
    html = fmt::format(
        R"(<h2 class="verdict">All four promises held, and viewers got {:.0f}% of what they asked for.</h2>)",
        std::floor(100 * report.scores.view_quality));
  }
  for (const auto& [promise, count] : counts_by_promise)
    html += fmt::format("<p>{}. <b>Violations: {}</b></p>", escape_html(describe_promise(promise)), count);
  for (const std::string& warning : warnings) html += fmt::format(R"(<p class="bad">{}</p>)", escape_html(warning));
  return html;
}

std::string format_score_table(const checker::Scores& scores) {
  std::string html;
  const auto add_row = [&](std::string_view name, size_t sample_count, const std::string& value,
                           std::string_view meaning) {
    html += fmt::format("<tr><th>{}</th><td><b>{}</b></td><td>{}</td></tr>\n", name,
                        sample_count > 0 ? value : "no samples", meaning);
  };
  const auto add_quality = [&](std::string_view name, double value, std::string_view meaning) {
    add_row(name, scores.quality_by_viewer.size(), fmt::format("{:.3f}", value), meaning);
  };
  const auto add_distribution = [&](std::string_view name, const checker::Distribution& values,
                                    std::string_view meaning) {
    add_row(name, values.count, fmt::format("{:.0f}&nbsp;ms, {:.0f}&nbsp;ms", values.p50, values.p99),
            fmt::format("{}: the median and the 99th percentile of {} samples.", meaning, values.count));
  };
  add_quality("View quality", scores.view_quality,
              "The share of the requested picture that arrived in time. 1 is everything, and the stream of rank r "
              "weighs 1/r. A point is 0.01.");
  add_quality("View coverage", scores.view_coverage, "The same, with a frame of any resolution counted in full.");
  add_quality("Worst site", scores.worst_site_quality,
              "The view quality at the site that received least. The bottleneck can be at any site: <code>viewcast "
              "plan</code> finds which upgrade helps.");
  add_distribution("Latency", scores.latency_ms, "From capture to delivery");
  add_distribution("Switch time", scores.switch_ms, "From a request for a new top stream to its first frame");
  add_row("Longest blank", scores.blank_ms.count, fmt::format("{:.0f}&nbsp;ms", scores.blank_ms.max),
          "The longest time in which a viewer got nothing from other sites.");
  add_row("Refused views", scores.quality_by_viewer.size(), fmt::format("{:.1f}%", 100 * scores.view_refused_share),
          "View changes that were refused, or took more than 500 ms.");
  return "<table>" + html + "</table>";
}

std::string format_violation_list(const checker::Report& report) {
  std::string html;
  for (const auto& [kind, count] : report.violation_counts) {
    html += fmt::format("<h3>{}: {}</h3><ul>", escape_html(kind), count);
    for (const checker::Violation& violation : report.violations) {
      if (violation.kind != kind) continue;
      html += fmt::format("<li>{:.3f} s, {}: {}</li>\n", to_seconds(violation.time), escape_html(violation.subject),
                          escape_html(violation.detail));
    }
    if (count > checker::kMaxViolationsPerKind)
      html += fmt::format("<li>and {} more</li>", count - checker::kMaxViolationsPerKind);
    html += "</ul>";
  }
  return html;
}

EventSelection select_event_groups(const scenario::Scenario& scenario, std::vector<EventGroup> groups) {
  constexpr size_t kMaxRowCountPerKind = 8;
  const auto get_lost_quality = [](const EventGroup& group) { return group.cost ? group.cost->lost_quality : 0; };
  std::ranges::stable_sort(groups, std::greater{}, get_lost_quality);
  EventSelection selection;
  selection.omitted_event_count = std::ranges::count_if(
      scenario.events, [&](const scenario::Event& event) { return event.time_s < scenario.duration_s; });
  for (EventGroup& group : groups) {
    if (std::cmp_less(std::ranges::count(selection.groups, group.has_fault(), &EventGroup::has_fault),
                      kMaxRowCountPerKind)) {
      selection.omitted_event_count -= group.descriptions.size();
      selection.groups.push_back(std::move(group));
    } else {
      selection.omitted_lost_quality += get_lost_quality(group);
    }
  }
  return selection;
}

std::string format_event_table(const EventSelection& selection) {
  std::string html =
      "<p>The costliest first. A cost is in points of the run's view quality: the shortfall from the seconds before, "
      "until "
      "recovery. A row has the events that could have caused it, and its cost includes whatever else happened then, "
      "such "
      "as view changes. The plots show each row's number.</p>"
      "<table><tr><th>#</th><th>Event</th><th>Cost</th><th>Quality before</th><th>Lowest</th><th>Recovery</th></tr>\n";
  for (size_t number = 1; const EventGroup& group : selection.groups) {
    html += fmt::format(R"(<tr><th>{}</th><td class="name">)", number++);
    html += format_descriptions(group);
    if (group.view_change_burst) {
      html += fmt::format("<div><b>A burst of view changes, {:g} a second, may have caused this drop.</b></div>",
                          *group.view_change_burst);
    }
    html += "</td>" + format_cost_cells(group) + "</tr>\n";
  }
  html = selection.groups.empty() ? "" : html + "</table>";
  if (selection.omitted_event_count == 0) return html;
  return html + fmt::format("<p>Events that only scenario.json lists: {}. Together they cost {:.1f} points.</p>",
                            selection.omitted_event_count, 100 * selection.omitted_lost_quality);
}

}  // namespace viewcast::report
