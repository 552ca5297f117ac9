#pragma once

#include <chrono>
#include <string>

namespace viewcast {

// Accepts a duration from `now` ("90m", "12h", "7d") or an RFC 3339 time, whose seconds are optional and whose offset
// is not ("2027-03-01T18:30Z", "2027-03-01 19:30+01:00"). Throws InputError.
std::chrono::sys_seconds parse_expiry_time(const std::string& text, std::chrono::sys_seconds now);

}  // namespace viewcast
