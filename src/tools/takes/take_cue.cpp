#include "tools/takes/take_cue.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "platform/files/json_field.h"

namespace viewcast::takes {
namespace {

CueVersion read_version(const JsonField& version) {
  const auto read_number = [&](std::string_view key, double minimum = 0) {
    return static_cast<uint64_t>(version.get_member(key).get_number({minimum, CueVersion::kMaxValue}));
  };
  const std::string track_name = version.get_member("track").get_string();
  const size_t separator = track_name.find('/');
  if (separator == std::string::npos || !is_valid_name(track_name.substr(0, separator)) ||
      !is_valid_name(track_name.substr(separator + 1)))
    version.get_member("track").reject_value("SITE/NAME");
  return {.id = {track_name, read_number("epoch"), read_number("sequence")},
          .counter = read_number("counter", 1),
          .age = Duration(read_number("age_us")),
          .age_error = Duration(read_number("age_error_us")),
          .is_restored = version.find_boolean("is_restored").value_or(false)};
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

nlohmann::json format_cue_fields(const TakeCue& cue) {
  nlohmann::json root{{"take", cue.take_name ? nlohmann::json(*cue.take_name) : nlohmann::json()}};
  if (const auto& version = cue.version) {
    root["version"] = {{"track", version->id.track_name},  {"epoch", version->id.epoch},
                       {"sequence", version->id.sequence}, {"counter", version->counter},
                       {"age_us", version->age.count()},   {"age_error_us", version->age_error.count()}};
    if (version->is_restored) root["version"]["is_restored"] = true;
  }
  return root;
}

TakeCue read_cue_fields(const JsonField& root) {
  TakeCue cue;
  const nlohmann::json& value = root.get_value();
  if (!value.contains("take") || !value.at("take").is_null()) {
    cue.take_name = root.get_member("take").get_string();
    if (!is_valid_name(*cue.take_name)) root.get_member("take").reject_value("a name");
  }
  if (const auto version = root.find_member("version")) cue.version = read_version(*version);
  return cue;
}

std::string format_take_message(const TakeMessage& message) {
  nlohmann::json root = message.cue ? format_cue_fields(*message.cue) : nlohmann::json::object();
  if (message.is_private) root["is_private"] = true;
  if (message.status) root["part"] = format_part_status(*message.status);
  return root.dump();
}

TakeMessage parse_take_message(ByteSpan payload) {
  try {
    const nlohmann::json value = parse_json(std::string(payload.begin(), payload.end()), "message");
    JsonField::Document document;
    const JsonField root(value, "", document);
    TakeMessage message;
    if (value.contains("take")) message.cue = read_cue_fields(root);
    if (const auto part = root.find_member("part")) message.status = read_part_status(*part);
    message.is_private = root.find_boolean("is_private").value_or(false);
    return message;
  } catch (const InputError&) {
    return {};
  }
}

bool is_take_message(std::string_view track_name, ByteSpan payload) {
  const bool is_control_track = track_name == kStatusTrackName || std::ranges::count(kCueTrackNames, track_name) > 0;
  return is_control_track && parse_take_message(payload).cue;
}

}  // namespace viewcast::takes
