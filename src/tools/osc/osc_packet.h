// Packets of Open Sound Control 1.0. liblo reads and writes the messages. Bundles are split here, because liblo reads
// them only in a server, whose socket listens on every interface.
//
// A bundle's time tag is a time on the clock of the space, which is UTC.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast::osc {

inline constexpr int kMaxBundleDepth = 8;
// Of a bundle with one element, beyond that element.
inline constexpr size_t kBundleOverhead = 20;
inline constexpr Duration kMaxScheduleTime = 24h;
// Of commands and reports, as opposed to cues.
inline constexpr std::string_view kReservedPrefix = "/viewcast/";
inline constexpr std::string_view kErrorAddress = "/viewcast/error";

// Any of OSC's numbers, with True as 1 and False as 0; or a string or symbol.
using Argument = std::variant<double, std::string>;

struct Message {
  ByteVector bytes;
  std::optional<Duration> space_time;  // Since 1970. Empty stands for "immediately".

  [[nodiscard]] std::string_view get_address() const { return reinterpret_cast<const char*>(bytes.data()); }
  // Throws InputError for an argument of another type. Omits Nil and Impulse.
  [[nodiscard]] std::vector<Argument> read_arguments() const;
};

// Returns the messages in order, byte-identical. Throws InputError if any part of `packet` is malformed.
//
// With space_now, time tags are also checked. One that is over kMaxScheduleTime in the past counts as "immediately",
// because controllers put their uptime or another epoch's time there. One that is as far ahead is an InputError.
std::vector<Message> split_packet(ByteSpan packet, std::optional<Duration> space_now = std::nullopt);
// Throws InputError if space_time is over kMaxScheduleTime from space_now.
void check_space_time(Duration space_time, Duration space_now);
// A number is written as a 32-bit float, which every OSC program reads.
ByteVector encode_message(std::string_view address, const std::vector<Argument>& arguments);
// `element` is a message or a bundle.
ByteVector encode_bundle(ByteSpan element, Duration space_time);
// Returns the packet that was sent at old_space_time, with each time tag as far from new_space_time. One that
// split_packet refuses is returned unchanged.
ByteVector shift_time_tags(ByteSpan packet, Duration old_space_time, Duration new_space_time);

// Replaces control characters, and shortens the text, for a log line or an error message.
std::string format_untrusted_text(std::string_view text);

}  // namespace viewcast::osc
