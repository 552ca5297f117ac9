#include "tools/takes/take_cue.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "platform/files/json_field.h"

namespace viewcast::takes {
namespace {

constexpr double kMaxAgeUs = 1e15;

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

std::string format_take_message(const TakeMessage& message) {
  nlohmann::json root = nlohmann::json::object();
  if (const auto& cue = message.cue) {
    root["take"] = cue->take_name ? nlohmann::json(*cue->take_name) : nlohmann::json();
    if (cue->age) root["age_us"] = cue->age->count();
  }
  if (message.status) root["part"] = format_part_status(*message.status);
  return root.dump();
}

TakeMessage parse_take_message(ByteSpan payload) {
  try {
    const nlohmann::json value = parse_json(std::string(payload.begin(), payload.end()), "message");
    JsonField::Document document;
    const JsonField root(value, "", document);
    TakeMessage message;
    if (value.contains("take")) message.cue = read_cue(root);
    if (const auto part = root.find_member("part")) message.status = read_part_status(*part);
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
