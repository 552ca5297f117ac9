// What is wrong, where, since when, and what the operator can do.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "core/base/units.h"

namespace viewcast {

enum class Severity : uint8_t {
  kNotice,    // Every ranked stream can still arrive.
  kWarning,   // Streams are missing, or a further fault would cost a site.
  kCritical,  // A whole site is missing.
};

constexpr const char* get_severity_name(Severity severity) {
  if (severity == Severity::kNotice) return "notice";
  return severity == Severity::kWarning ? "warning" : "critical";
}

// What one observation of a problem proves.
enum class Evidence : uint8_t {
  kSymptom,  // A healthy space also shows it for a moment, as when a view changes.
  kOutage,   // Something stopped responding, which is rare in a healthy space.
  kSetting,  // An operator chose it.
};

struct ProblemCost {
  uint32_t viewer_count = 0;
  float lost_share_sum = 0;  // Over those viewers, of the share of its view that each loses.
  // The sites of those viewers. A sibling's history omits them, to limit its size in a large space.
  std::set<std::string> viewer_site_names;

  // Each of `count` viewers loses lost_share on average.
  void add_viewer(const std::string& site_name, float lost_share, uint32_t count = 1) {
    viewer_count += count;
    viewer_site_names.insert(site_name);
    lost_share_sum += static_cast<float>(count) * std::min(lost_share, 1.0F);
  }

  static auto tie_fields(auto& self) { return std::tie(self.viewer_count, self.lost_share_sum); }
};

struct Problem {
  using Key = std::tuple<std::string, std::string, std::string>;

  std::string kind;  // A snake_case identifier. docs/status-format.md lists them.
  Severity severity = Severity::kWarning;
  std::string site_name;
  std::string subject;  // The camera, viewer, gateway or link. Empty for the site itself.
  std::string description;
  std::string remedy;  // Has no figure that changes, because it is also the label of a metric.
  TimePoint start_time;
  std::optional<TimePoint> end_time;
  ProblemCost cost;
  Evidence evidence = Evidence::kSymptom;
  bool is_recurring = false;
  bool is_recovered = false;  // A recurring problem, between its appearances.
  bool is_logged = true;      // False for what is part of normal operation, and would flood the events.
  // For a setting that can end and return between two observations: the reporting gateway's count of its ends.
  uint16_t gateway_index = 0;
  std::optional<uint64_t> end_count;

  // Identifies the problem while its figures change.
  [[nodiscard]] Key get_key() const { return {kind, site_name, subject}; }

  static auto tie_fields(auto& self) {
    return std::tie(self.kind, self.severity, self.site_name, self.subject, self.description, self.remedy,
                    self.start_time, self.end_time, self.cost, self.evidence, self.is_recurring);
  }
};

}  // namespace viewcast
