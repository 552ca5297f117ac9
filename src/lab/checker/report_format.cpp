// A Report as JSON for programs, and as text for people.
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/checker/checker.h"

namespace viewcast::checker {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxListedViolations = 10;

Json convert_to_json(const Distribution& values) {
  return {{"count", values.count}, {"p50", values.p50}, {"p95", values.p95}, {"p99", values.p99}, {"max", values.max}};
}

std::string format_distribution(const Distribution& values) {
  if (values.count == 0) return "no samples";
  return fmt::format("p50 {:.0f}  p95 {:.0f}  p99 {:.0f}  max {:.0f}  ({} samples)", values.p50, values.p95, values.p99,
                     values.max, values.count);
}

std::string format_counts(const std::map<std::string, size_t>& counts) {
  std::string text;
  for (const auto& [name, count] : counts) text += fmt::format("  {} {}", name, count);
  return text;
}

Json convert_to_json(const Scores& scores) {
  return {{"view_quality", scores.view_quality},
          {"view_coverage", scores.view_coverage},
          {"worst_site_quality", scores.worst_site_quality},
          {"worst_viewer_quality", scores.worst_viewer_quality},
          {"delivery_by_rank", scores.delivery_by_rank},
          {"switch_ms", convert_to_json(scores.switch_ms)},
          {"view_refused_share", scores.view_refused_share},
          {"blank_ms", convert_to_json(scores.blank_ms)},
          {"latency_ms", convert_to_json(scores.latency_ms)},
          {"excess_latency_ms", convert_to_json(scores.excess_latency_ms)},
          {"refusal_count", scores.refusal_count},
          {"refusals_by_reason", scores.refusals_by_reason},
          {"refusals_by_cause", scores.refusals_by_cause},
          {"stall_count", scores.stall_count},
          {"status_flips_per_viewer_minute", scores.status_flips_per_viewer_minute},
          {"layer_drops_per_viewer_minute", scores.layer_drops_per_viewer_minute},
          {"deadline_verified_share", scores.deadline_verified_share},
          {"window_verified_share", scores.window_verified_share},
          {"quality_by_site", scores.quality_by_site},
          {"quality_by_viewer", scores.quality_by_viewer},
          {"quality_by_second", scores.quality_by_second}};
}

std::string format_scores(const Scores& scores) {
  std::string text;
  const auto add_row = [&](std::string_view name, const std::string& value) {
    text += fmt::format("{:<32}{}\n", name, value);
  };
  add_row("view_quality", fmt::format("{:.4f}", scores.view_quality));
  add_row("view_coverage", fmt::format("{:.4f}", scores.view_coverage));
  add_row("worst_site_quality", fmt::format("{:.4f}", scores.worst_site_quality));
  add_row("worst_viewer_quality", fmt::format("{:.4f}", scores.worst_viewer_quality));
  add_row("delivery_by_rank", fmt::format("{:.3f}", fmt::join(scores.delivery_by_rank, "  ")));
  add_row("switch_ms", format_distribution(scores.switch_ms));
  add_row("view_refused_share", fmt::format("{:.4f}", scores.view_refused_share));
  add_row("blank_ms", format_distribution(scores.blank_ms));
  add_row("latency_ms", format_distribution(scores.latency_ms));
  add_row("excess_latency_ms", format_distribution(scores.excess_latency_ms));
  add_row("refusal_count", fmt::format("{}{}", scores.refusal_count, format_counts(scores.refusals_by_reason)));
  if (!scores.refusals_by_cause.empty())
    add_row("refusals_by_cause", format_counts(scores.refusals_by_cause).substr(2));
  if (scores.stall_count > 0) add_row("stall_count", fmt::format("{}", scores.stall_count));
  add_row("status_flips_per_viewer_minute", fmt::format("{:.1f}", scores.status_flips_per_viewer_minute));
  add_row("layer_drops_per_viewer_minute", fmt::format("{:.1f}", scores.layer_drops_per_viewer_minute));
  add_row("verified_share",
          fmt::format("deadline {:.3f}  window {:.3f}", scores.deadline_verified_share, scores.window_verified_share));
  return text;
}

}  // namespace

std::string format_violations(const Report& report) {
  if (report.violation_counts.empty()) return "All four promises held.\n";
  std::string text = "VIOLATIONS\n";
  for (const auto& [kind, count] : report.violation_counts) {
    text += fmt::format("  {}: {}\n", kind, count);
    size_t listed_count = 0;
    for (const Violation& violation : report.violations) {
      if (violation.kind != kind || ++listed_count > kMaxListedViolations) continue;
      text += fmt::format("    {:8.3f} s  {}: {}\n", to_seconds(violation.time), violation.subject, violation.detail);
    }
  }
  return text;
}

std::string format_report_json(const Report& report) {
  Json violations = Json::array();
  for (const Violation& violation : report.violations) {
    violations.push_back({{"kind", violation.kind},
                          {"subject", violation.subject},
                          {"time_us", violation.time.count()},
                          {"detail", violation.detail}});
  }
  Json json{{"scenario", report.scenario_name}, {"violations", report.violation_counts}};
  json.update(convert_to_json(report.scores));
  if (report.audience_scores) json["audience"] = convert_to_json(*report.audience_scores);
  json["violation_examples"] = violations;
  return json.dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string format_report_text(const Report& report) {
  const std::string audience = report.audience_scores ? "\nAUDIENCE\n" + format_scores(*report.audience_scores) : "";
  return format_scores(report.scores) + audience + format_violations(report);
}

}  // namespace viewcast::checker
