// Parses users' JSON in linear time and bounded memory. The limits are checked in a pass over the text, because
// nlohmann::json's parser callback takes quadratic time on an array of objects.
#pragma once

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/error.h"

namespace viewcast {

inline constexpr int kMaxJsonDepth = 16;
inline constexpr size_t kMaxJsonValueCount = 2'000'000;

// Throws InputError if `text` exceeds kMaxJsonDepth or kMaxJsonValueCount. It does not check the syntax.
inline void check_json_limits(std::string_view text) {
  int depth = 0;
  size_t value_count = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size() && depth >= 0; ++index) {
    const char character = text[index];
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) {
      if (character == '\\') ++index;
      continue;
    }
    const bool is_opening = character == '[' || character == '{';
    if (character == ']' || character == '}') --depth;
    if (is_opening && ++depth > kMaxJsonDepth) {
      throw InputError(fmt::format("JSON is nested deeper than {} levels", kMaxJsonDepth));
    }
    if ((is_opening || character == ',') && ++value_count > kMaxJsonValueCount) {
      throw InputError(fmt::format("JSON has more than {} values", kMaxJsonValueCount));
    }
  }
}

// Throws InputError for a syntax error or an exceeded limit. The message does not name the file.
inline nlohmann::json parse_bounded_json(std::string_view text) {
  check_json_limits(text);
  try {
    return nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    const std::string_view message = error.what();  // Starts with "[json.exception.NAME] ".
    throw InputError(fmt::format("not valid UTF-8 JSON: {:.300}", message.substr(message.find(' ') + 1)));
  }
}

}  // namespace viewcast
