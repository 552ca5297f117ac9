#include "lab/report/report_page.h"

#include <fmt/core.h>

#include <algorithm>
#include <unordered_map>

#include "lab/report/report_summary.h"
#include "lab/report/svg_plot.h"
#include "lab/scenario/scenario.h"

namespace viewcast::report {
namespace {

constexpr size_t kMaxBarCount = 12;
constexpr std::string_view kStyle = R"(
body{max-width:1200px;margin:24px auto;padding:0 20px;font:14px/1.45 Inter,system-ui,sans-serif;color:#172033;background:#f5f7fb}
h1{margin:0}h2,h3{margin:0 0 8px;font-size:14px}p{margin:4px 0 10px}h1,p,li,.name{overflow-wrap:anywhere}
main{display:grid;grid-template-columns:repeat(auto-fit,minmax(min(440px,100%),1fr));gap:14px}
section{padding:14px 16px;border:1px solid #dde3ee;border-radius:10px;background:#fff}.wide{grid-column:1/-1}
.verdict{font-size:20px;color:#0a7550}.bad{color:#b91c1c}
table{width:100%;border-collapse:collapse}th,td{padding:3px 10px 3px 0;text-align:left;vertical-align:top}
.wide tr+tr{border-top:1px solid #e6eaf2}.bar{width:55%;vertical-align:middle}.bar div{border-top:13px solid #2563eb}
text{font-size:11px;fill:#5b6780}.grid{stroke:#e6eaf2}.series{fill:none;stroke-width:2;stroke-linecap:round}
.marker path{stroke:#dc262680;stroke-dasharray:3 3}.marker text{fill:#b91c1c}
@media(max-width:600px){body{padding:0 6px;font-size:11px}section{padding:8px}th,td{padding-right:4px}}
@media print{body{background:none}main{display:block}section{margin-bottom:12px}section:not(.wide),tr,li{break-inside:avoid}})";

// What the viewers recorded in one second of the run.
struct SecondSummary {
  std::vector<double> latencies_ms;
  double view_change_count = 0;
  std::map<std::string, double> refusal_counts;  // By reason.
};

std::vector<SecondSummary> summarize_seconds(const scenario::Scenario& scenario, const history::RunHistory& history) {
  std::unordered_map<uint64_t, Duration> capture_times;
  for (const history::CapturedFrame& frame : history.frames) capture_times[frame.digest] = frame.capture_time;
  std::vector<SecondSummary> seconds(static_cast<size_t>(scenario.duration_s));  // Only whole ones.
  for (const auto& [name, events] : history.viewers) {
    for (const history::ViewerEvent& event : events) {
      if (event.time < 0s || event.time / 1s >= std::ssize(seconds)) continue;
      SecondSummary& second = seconds[event.time / 1s];
      if (const auto* instant = std::get_if<history::Instant>(&event.detail)) {
        Duration earliest = event.time;
        for (const history::DeliveredFrame& frame : instant->frames) {
          if (const auto entry = capture_times.find(frame.digest); entry != capture_times.end())
            earliest = std::min(earliest, entry->second);
        }
        if (!instant->frames.empty()) second.latencies_ms.push_back(to_milliseconds(event.time - earliest));
      } else if (const auto* status = std::get_if<history::StreamStatus>(&event.detail)) {
        if (!status->is_granted) ++second.refusal_counts[status->reason];
      } else if (std::holds_alternative<history::ViewSent>(event.detail)) {
        ++second.view_change_count;
      }
    }
  }
  for (SecondSummary& second : seconds) std::ranges::sort(second.latencies_ms);
  return seconds;
}

// `get_value` returns std::nullopt for a second without a value.
template <typename Second, typename GetValue>
PlotSeries make_time_series(std::string name, const std::vector<Second>& seconds, GetValue get_value) {
  PlotSeries series{.name = std::move(name)};
  for (size_t index = 0; index < seconds.size(); ++index) {
    series.points.push_back({static_cast<double>(index) + 0.5, get_value(seconds[index])});
  }
  return series;
}

std::vector<PlotSeries> make_latency_series(const std::vector<SecondSummary>& seconds) {
  std::vector<PlotSeries> series;
  for (const size_t percentile : {50, 95, 100}) {
    series.push_back(make_time_series(fmt::format("p{}", percentile), seconds, [&](const SecondSummary& second) {
      return second.latencies_ms.empty()
                 ? std::nullopt
                 : std::optional(second.latencies_ms[(second.latencies_ms.size() - 1) * percentile / 100]);
    }));
  }
  return series;
}

std::vector<PlotSeries> make_activity_series(const std::vector<SecondSummary>& seconds) {
  std::map<std::string, double> reasons;
  for (const SecondSummary& second : seconds)
    reasons.insert(second.refusal_counts.begin(), second.refusal_counts.end());
  std::vector series = {
      make_time_series("view changes", seconds, [](const SecondSummary& second) { return second.view_change_count; })};
  for (const auto& reason : reasons) {
    series.push_back(make_time_series(reason.first, seconds, [&](const SecondSummary& second) {
      return second.refusal_counts.contains(reason.first) ? second.refusal_counts.at(reason.first) : 0;
    }));
  }
  return series;
}

std::string draw_lowest_qualities(const std::map<std::string, double>& qualities) {
  std::vector<PlotBar> bars;
  bars.reserve(qualities.size());
  for (const auto& [name, quality] : qualities) bars.push_back({name, quality});
  std::ranges::stable_sort(bars, {}, &PlotBar::value);
  bars.resize(std::min(bars.size(), kMaxBarCount));
  return draw_bar_plot(bars);
}

std::string format_section(std::string_view title, const std::string& content, std::string_view class_name = "") {
  return fmt::format("<section class=\"{}\"><h2>{}</h2>{}</section>\n", class_name, title, content);
}

std::string format_plots(const scenario::Scenario& scenario, const std::vector<SecondSummary>& seconds,
                         const checker::Scores& scores, const std::vector<EventGroup>& event_groups) {
  std::vector<PlotMarker> markers;
  markers.reserve(event_groups.size());
  for (const EventGroup& group : event_groups) markers.push_back({group.time_s, std::to_string(markers.size() + 1)});
  const auto draw_time_plot = [&](std::vector<PlotSeries> series) {
    return draw_line_plot(
        {markers.empty() ? "seconds" : "seconds; dashed lines are the numbered events", std::move(series), markers});
  };
  std::vector<PlotSeries> latency_series = make_latency_series(seconds);
  latency_series.push_back({"deadline", {{0, scenario.deadline_ms}, {scenario.duration_s, scenario.deadline_ms}}});
  std::vector<PlotBar> rank_bars;
  rank_bars.reserve(scores.delivery_by_rank.size());
  for (const double share : scores.delivery_by_rank)
    rank_bars.push_back({fmt::format("rank {}", rank_bars.size() + 1), share});

  return format_section(
             "View quality",
             draw_time_plot({make_time_series("mean over viewers", scores.quality_by_second, std::identity{})})) +
         format_section("Latency from capture to delivery, in ms", draw_time_plot(std::move(latency_series))) +
         format_section("View changes, and stream refusals by reason, per second",
                        draw_time_plot(make_activity_series(seconds))) +
         format_section("Share of ticks in which a remote stream was delivered", draw_bar_plot(rank_bars)) +
         format_section("Sites whose viewers received least", draw_lowest_qualities(scores.quality_by_site)) +
         format_section("Viewers with the lowest quality", draw_lowest_qualities(scores.quality_by_viewer));
}

}  // namespace

std::string format_report_page(const scenario::Scenario& scenario, const history::RunHistory& history,
                               const checker::Report& report, const std::vector<std::string>& warnings) {
  const std::vector<SecondSummary> seconds = summarize_seconds(scenario, history);
  std::vector<double> view_change_counts(seconds.size());
  std::ranges::transform(seconds, view_change_counts.begin(), &SecondSummary::view_change_count);
  const EventSelection events =
      select_event_groups(scenario, compute_event_costs(scenario, report.scores.quality_by_second, view_change_counts));
  std::string sections = format_section("Scores", format_score_table(report.scores), "wide");
  if (!report.violation_counts.empty()) sections += format_section("Violations", format_violation_list(report), "wide");
  sections += format_plots(scenario, seconds, report.scores, events.groups);
  if (!events.groups.empty() || events.omitted_event_count > 0)
    sections += format_section("Events", format_event_table(events), "wide");
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" "
      "content=\"width=device-width\">\n"
      "<title>{0}: viewcast run</title><style>{1}</style>\n<h1>{0}</h1>\n"
      "<p>{2} sites, {3} viewers, {4:g} s (scored from {5:g} s), rate scale {6:g}, seed {7}, policy {8}</p>\n"
      "<main><section class=\"wide\">{9}</section>\n{10}</main></html>\n",
      escape_html(scenario.name), kStyle, scenario.sites.size(), scenario.viewers.size(), scenario.duration_s,
      scenario.warmup_s, scenario.rate_scale, scenario.seed,
      escape_html(scenario.policy.empty() ? "viewcast" : scenario.policy), format_verdict(report, warnings), sections);
}

}  // namespace viewcast::report
