#include "tools/takes/take_cue.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "platform/files/json_field.h"

namespace viewcast::takes {
namespace {

constexpr std::array kPhaseNames{"idle", "joining", "recording", "finishing", "finished", "failed"};
constexpr size_t kMaxTextSize = 400;
constexpr size_t kMaxSiteCount = 64;
constexpr double kMaxAgeUs = 1e15;

// Another site's text reaches a terminal.
std::string make_printable(std::string text) {
  text.resize(std::min(text.size(), kMaxTextSize));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

TakeCue read_cue(const JsonField& root) {
  TakeCue cue;
  if (!root.get_value().at("take").is_null()) {
    cue.take_name = root.get_member("take").get_string();
    if (!is_valid_name(*cue.take_name)) root.get_member("take").reject_value("a name");
  }
  if (const auto age_us = root.find_number("age_us", {.maximum = kMaxAgeUs}))
    cue.age = Duration(static_cast<int64_t>(*age_us));
  return cue;
}

PartStatus read_status(const JsonField& part) {
  const auto* phase = std::ranges::find(kPhaseNames, part.get_member("phase").get_string());
  if (phase == kPhaseNames.end()) part.get_member("phase").reject_value("a phase");
  PartStatus status{.phase = static_cast<PartPhase>(phase - kPhaseNames.begin()),
                    .take_name = make_printable(part.get_member("take").get_string()),
                    .summary = make_printable(part.get_member("summary").get_string()),
                    .problem = make_printable(part.get_member("problem").get_string())};
  for (const JsonField& name : part.get_member("sites").get_elements(0, kMaxSiteCount))
    status.site_names.push_back(make_printable(name.get_string()));
  return status;
}

}  // namespace

std::string make_take_name(std::string_view label) {
  if (label.find('/') != std::string_view::npos)
    throw InputError(fmt::format("the take's label is {:?}, expected one without '/'", label));
  // For U+00C0 to U+00FF, whose UTF-8 has the first byte 0xC3.
  constexpr std::string_view kBaseLetters = "AAAAAAACEEEEIIIIDNOOOOO-OUUUUYTsaaaaaaaceeeeiiiidnooooo-ouuuuyty";
  std::string name = fmt::format("{:%Y%m%d-%H%M%S}-", fmt::gmtime(std::time(nullptr)));
  for (size_t index = 0; index < label.size() && name.size() < kMaxNameLength; ++index) {
    char character = label[index];
    if (character == '\xC3' && ++index < label.size()) character = kBaseLetters[label[index] & 0x3F];
    if (!is_valid_name(std::string{'a', character})) character = '-';
    if (character != '-' || name.back() != '-') name += character;
  }
  if (name.back() == '-') name.pop_back();
  return name;
}

std::string format_take_cue(const std::optional<std::string>& take_name) {
  return format_take_message({.cue = TakeCue{.take_name = take_name}});
}

const char* get_phase_name(PartPhase phase) {
  return kPhaseNames.at(static_cast<size_t>(phase));
}

std::string format_take_message(const TakeMessage& message) {
  nlohmann::json root = nlohmann::json::object();
  if (const auto& cue = message.cue) {
    root["take"] = cue->take_name ? nlohmann::json(*cue->take_name) : nlohmann::json();
    if (cue->age) root["age_us"] = cue->age->count();
  }
  if (const auto& status = message.status) {
    std::vector<std::string> site_names = status->site_names;
    site_names.resize(std::min(site_names.size(), kMaxSiteCount));
    root["part"] = {{"phase", get_phase_name(status->phase)},
                    {"take", status->take_name},
                    {"summary", make_printable(status->summary)},
                    {"problem", make_printable(status->problem)},
                    {"sites", site_names}};
  }
  return root.dump();
}

TakeMessage parse_take_message(ByteSpan payload) {
  try {
    const nlohmann::json value = parse_json(std::string(payload.begin(), payload.end()), "message");
    JsonField::Document document;
    const JsonField root(value, "", document);
    TakeMessage message;
    if (value.contains("take")) message.cue = read_cue(root);
    if (const auto part = root.find_member("part")) message.status = read_status(*part);
    return message;
  } catch (const InputError&) {
    return {};
  }
}

void CueRegister::merge_cue(TimePoint capture_time, const TakeCue& cue) {
  const TimePoint cue_time = capture_time - cue.age.value_or(0us);
  if (cue_time - (cue.age ? kMaxTimeError : 0us) < cue_time_) return;
  take_name_ = cue.take_name;
  cue_time_ = cue_time;
}

std::optional<TakeCue> CueRegister::make_cue(TimePoint now) const {
  if (cue_time_ == kDistantPast) return std::nullopt;
  return TakeCue{.take_name = take_name_, .age = std::max(now - cue_time_, Duration())};
}

}  // namespace viewcast::takes
