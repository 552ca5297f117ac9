// Orders the rules that a schedule can break, so that a slow recovery never hides a wrong answer of the same run.
#pragma once

#include <cstdint>
#include <string_view>

namespace viewcast::fault_search {

// In ascending order.
enum class RuleSeverity : uint8_t {
  kLiveness,     // The service is slow, poor or wasteful, and is reported truthfully.
  kFalseReason,  // A refusal states a reason, cause or figure that is not true.
  kSafety,       // Every other rule, including one that is added later.
};

// `rule` is a Verdict::failure_kind that is not empty.
constexpr RuleSeverity get_rule_severity(std::string_view rule) {
  if (rule.starts_with("liveness.") || rule.starts_with("load.") || rule == "view_change.recovery" ||
      rule == "invariant.role_conflict" || rule == "invariant.useless_layer") {
    return RuleSeverity::kLiveness;
  }
  if (rule == "rank_order.false_reason" || rule == "rank_order.false_cause" || rule == "rank_order.detail")
    return RuleSeverity::kFalseReason;
  return RuleSeverity::kSafety;
}

constexpr std::string_view format_severity(RuleSeverity severity) {
  if (severity == RuleSeverity::kLiveness) return "liveness";
  return severity == RuleSeverity::kFalseReason ? "false reason" : "safety";
}

}  // namespace viewcast::fault_search
