#include "tools/takes/part_status.h"

#include <algorithm>
#include <array>

namespace viewcast::takes {
namespace {

constexpr std::array kPhaseNames{"idle", "joining", "recording", "finishing", "finished", "failed"};
constexpr size_t kMaxTextSize = 400;
constexpr size_t kMaxSiteCount = 64;

// Another site's text reaches a terminal.
std::string make_printable(std::string text) {
  text.resize(std::min(text.size(), kMaxTextSize));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

}  // namespace

const char* get_phase_name(PartPhase phase) {
  return kPhaseNames.at(static_cast<size_t>(phase));
}

nlohmann::json format_part_status(const PartStatus& status) {
  std::vector<std::string> site_names = status.site_names;
  site_names.resize(std::min(site_names.size(), kMaxSiteCount));
  return {{"phase", get_phase_name(status.phase)},           {"take", status.take_name},
          {"summary", make_printable(status.summary)},       {"problem", make_printable(status.problem)},
          {"is_problem_earlier", status.is_problem_earlier}, {"sites", site_names}};
}

PartStatus read_part_status(const JsonField& part) {
  const auto* phase = std::ranges::find(kPhaseNames, part.get_member("phase").get_string());
  if (phase == kPhaseNames.end()) part.get_member("phase").reject_value("a phase");
  PartStatus status{.phase = static_cast<PartPhase>(phase - kPhaseNames.begin()),
                    .take_name = make_printable(part.get_member("take").get_string()),
                    .summary = make_printable(part.get_member("summary").get_string()),
                    .problem = make_printable(part.get_member("problem").get_string()),
                    .is_problem_earlier = part.find_boolean("is_problem_earlier").value_or(false)};
  for (const JsonField& name : part.get_member("sites").get_elements(0, kMaxSiteCount))
    status.site_names.push_back(make_printable(name.get_string()));
  return status;
}

}  // namespace viewcast::takes
