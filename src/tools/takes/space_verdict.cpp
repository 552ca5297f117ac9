#include "tools/takes/space_verdict.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/takes/take_clients.h"

namespace viewcast::takes {
namespace {

std::string describe_missing_answer(const SiteAnswer& answer) {
  if (answer.has_stopped) return "its gateways were shut down, so no recorder answers";
  if (answer.is_off_air) return "off the air, so its recorder cannot answer";
  if (!answer.status) return "no recorder answers";
  if (answer.is_busy()) return fmt::format("is still {}", describe_status(*answer.status));
  return fmt::format("has not confirmed the cue, which does not leave a site that is off the air; it is {}",
                     describe_status(*answer.status));
}

// A recorder knows nothing of a take that it has missed, so only another site's answer shows that. Returns an empty
// text if no other site has a take that this one lacks.
std::string describe_missed_take(TakeCommand command, const std::string& site_name, const SiteAnswer& answer,
                                 const std::map<std::string, SiteAnswer>& answers) {
  const PartStatus& status = answer.status.value();
  for (const auto& [other_name, other] : answers) {
    if (!other.has_answered) continue;
    if (other.take_name && other.take_name != answer.take_name)
      return fmt::format("{} is in the take {}", other_name, *other.take_name);
    // An idle recorder may have been restarted after it had finished the take, which only `stop` asks about.
    if (command != TakeCommand::kStop && status.phase == PartPhase::kIdle) continue;
    // A take's name begins with its time.
    const PartStatus& other_status = other.status.value();
    if (other_status.take_name > status.take_name && std::ranges::count(other_status.site_names, site_name) > 0)
      return fmt::format("it reports no part of {}", other_status.take_name);
  }
  return "";
}

}  // namespace

bool SiteAnswer::confirms_cue(const std::optional<std::string>& cue_take_name) const {
  if (!status || take_name != cue_take_name || status->phase == PartPhase::kJoining) return false;
  if (cue_take_name) return status->take_name == *cue_take_name;
  return status->phase != PartPhase::kRecording && status->phase != PartPhase::kFinishing;
}

SpaceVerdict make_space_verdict(TakeCommand command, const std::map<std::string, SiteAnswer>& answers) {
  if (answers.empty()) return {.lines = {"no site runs a recorder"}};
  SpaceVerdict verdict{.is_confirmed = true};
  for (const auto& [name, answer] : answers) {
    std::string& line = verdict.lines.emplace_back(name + ": ");
    if (!answer.has_answered) {
      line += describe_missing_answer(answer);
      verdict.is_confirmed = false;
      continue;
    }
    const PartStatus& status = answer.status.value();
    line += describe_status(status);
    const std::string missed_take = describe_missed_take(command, name, answer, answers);
    if (!missed_take.empty()) line += "; " + missed_take;
    // The exit code of `start` tells whether the new take can begin.
    const bool is_problem_relevant = command != TakeCommand::kStart || !status.is_problem_earlier;
    if (!missed_take.empty() || (!status.problem.empty() && is_problem_relevant)) verdict.is_confirmed = false;
  }
  return verdict;
}

}  // namespace viewcast::takes
