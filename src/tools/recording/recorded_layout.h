// The layout of a space as the JSON text that a recording holds. docs/recording.md has the fields.
#pragma once

#include "core/wire/client_messages.h"

namespace viewcast::recording {

std::string format_layout(const SpaceLayout& layout);
// Throws InputError, naming `file_name` and the field.
SpaceLayout parse_layout(std::string_view text, const std::string& file_name);
// Adds to `text` the sites and cameras that only earlier_text has, which is empty or an earlier result. Throws as
// parse_layout.
std::string merge_layouts(std::string_view earlier_text, std::string_view text, const std::string& file_name);

}  // namespace viewcast::recording
