#include "tools/osc/osc_packet.h"

#include <fmt/core.h>
#include <lo/lo.h>

#include <algorithm>
#include <memory>

#include "core/base/error.h"

namespace viewcast::osc {
namespace {

constexpr std::string_view kBundleTag{"#bundle\0", 8};
constexpr size_t kBundleHeaderSize = 16;
constexpr size_t kWordSize = 4;
constexpr int64_t kSecondsFrom1900To1970 = 2'208'988'800;
// In 2036, when a time tag's seconds since 1900 wrap.
constexpr Duration kTimeTagWrapTime = ((int64_t{1} << 32) - kSecondsFrom1900To1970) * 1s;
constexpr double kFractionsPerSecond = 0x1p32;
constexpr size_t kMaxUntrustedTextSize = 120;

using MessageHandle = std::unique_ptr<void, decltype(&lo_message_free)>;

uint32_t read_word(ByteSpan bytes) {
  uint32_t word = 0;
  for (const uint8_t byte : bytes.first(kWordSize)) word = (word << 8) | byte;
  return word;
}

void append_word(ByteVector& bytes, uint32_t word) {
  for (const int shift : {24, 16, 8, 0}) bytes.push_back(static_cast<uint8_t>(word >> shift));
}

// Reading the seconds modulo 2^32 since 1970 covers the years up to 2106.
std::optional<Duration> read_time_tag(ByteSpan bytes, std::optional<Duration> space_now) {
  const uint32_t seconds = read_word(bytes);
  const uint32_t fraction = read_word(bytes.subspan(kWordSize));
  if (seconds == 0 && fraction <= 1) return std::nullopt;
  const Duration time =
      (static_cast<uint32_t>(seconds - kSecondsFrom1900To1970) * 1s) + from_seconds(fraction / kFractionsPerSecond);
  if (!space_now) return time;
  // Until the wrap, a distant time after it stands for one between 1900 and 1970.
  const bool is_before_1970 = *space_now + kMaxScheduleTime < kTimeTagWrapTime && time >= kTimeTagWrapTime;
  if (is_before_1970 || time < *space_now - kMaxScheduleTime) return std::nullopt;
  check_space_time(time, *space_now);
  return time;
}

void append_time_tag(ByteVector& bytes, Duration space_time) {
  append_word(bytes, static_cast<uint32_t>((space_time / 1s) + kSecondsFrom1900To1970));
  append_word(bytes, static_cast<uint32_t>(to_seconds(space_time % 1s) * kFractionsPerSecond));
}

bool is_bundle(ByteSpan packet) {
  return packet.size() >= kBundleHeaderSize && std::ranges::equal(packet.first(kBundleTag.size()), kBundleTag);
}

// split_packet must accept `packet` with old_space_time.
void shift_nested_time_tags(MutableByteSpan packet, Duration old_space_time, Duration new_space_time) {
  if (!is_bundle(packet)) return;
  const MutableByteSpan tag = packet.subspan(kBundleTag.size());
  if (const std::optional<Duration> time = read_time_tag(tag, old_space_time)) {
    ByteVector new_tag;
    append_time_tag(new_tag, *time - old_space_time + new_space_time);
    std::ranges::copy(new_tag, tag.begin());
  }
  for (MutableByteSpan rest = packet.subspan(kBundleHeaderSize); !rest.empty();) {
    const size_t size = read_word(rest);
    shift_nested_time_tags(rest.subspan(kWordSize, size), old_space_time, new_space_time);
    rest = rest.subspan(kWordSize + size);
  }
}

MessageHandle deserialize_message(ByteSpan bytes, int& error) {
  ByteVector copy(bytes.begin(), bytes.end());
  return {lo_message_deserialise(copy.data(), bytes.size(), &error), lo_message_free};
}

// An address alone is a message without arguments, as older programs send it.
bool is_bare_address(ByteSpan bytes) {
  const auto terminator = std::ranges::find(bytes, 0);
  return terminator != bytes.end() && bytes.end() - terminator <= static_cast<ptrdiff_t>(kWordSize);
}

// liblo lacks these types, so such a message is carried unread.
bool has_colour_or_array(ByteSpan bytes) {
  const auto start = std::find_if(std::ranges::find(bytes, 0), bytes.end(), [](uint8_t byte) { return byte != 0; });
  const std::string tags(start, std::find(start, bytes.end(), 0));
  return tags.starts_with(',') && tags.find_first_of("r[") != std::string::npos;
}

void check_message(ByteSpan bytes) {
  if (bytes[0] != '/') throw InputError("not an OSC packet: it starts with neither \"/\" nor \"#bundle\"");
  if (is_bare_address(bytes) || has_colour_or_array(bytes)) return;
  if (int error = 0; deserialize_message(bytes, error) == nullptr) {
    throw InputError(
        fmt::format("malformed OSC message: its arguments do not match its type tags (liblo error {})", error));
  }
}

void append_messages(ByteSpan packet, std::optional<Duration> space_now, std::optional<Duration> space_time, int depth,
                     std::vector<Message>& messages) {
  if (packet.empty() || packet.size() % kWordSize != 0)
    throw InputError(
        fmt::format("not an OSC packet: its size of {} bytes is no positive multiple of 4", packet.size()));
  if (!is_bundle(packet)) {
    check_message(packet);
    messages.push_back({.bytes = {packet.begin(), packet.end()}, .space_time = space_time});
    return;
  }
  if (depth == kMaxBundleDepth) throw InputError(fmt::format("OSC bundles are nested deeper than {}", kMaxBundleDepth));
  // A nested bundle is never due before the one that holds it.
  space_time = std::max(space_time, read_time_tag(packet.subspan(kBundleTag.size()), space_now));
  for (ByteSpan rest = packet.subspan(kBundleHeaderSize); !rest.empty();) {
    const size_t size = read_word(rest);
    rest = rest.subspan(kWordSize);
    if (size > rest.size())
      throw InputError(fmt::format("an element of an OSC bundle has {} bytes, but only {} follow", size, rest.size()));
    append_messages(rest.first(size), space_now, space_time, depth + 1, messages);
    rest = rest.subspan(size);
  }
}

}  // namespace

std::vector<Argument> Message::read_arguments() const {
  if (is_bare_address(bytes)) return {};
  int error = 0;
  const MessageHandle message = deserialize_message(bytes, error);
  if (message == nullptr) throw InputError("an argument is neither a number nor a string");
  std::vector<Argument> arguments;
  lo_arg** value = lo_message_get_argv(message.get());
  for (const char tag : std::string_view(lo_message_get_types(message.get()))) {
    const auto type = static_cast<lo_type>(tag);
    if (lo_is_numerical_type(type) != 0) {
      arguments.emplace_back(static_cast<double>(lo_hires_val(type, *value)));
    } else if (lo_is_string_type(type) != 0) {
      arguments.emplace_back(reinterpret_cast<const char*>(*value));
    } else if (type == LO_TRUE || type == LO_FALSE) {
      arguments.emplace_back(type == LO_TRUE ? 1.0 : 0.0);
    } else if (type != LO_NIL && type != LO_INFINITUM) {
      throw InputError(fmt::format("an argument has the type \"{}\"; expected a number or a string", tag));
    }
    ++value;
  }
  return arguments;
}

std::vector<Message> split_packet(ByteSpan packet, std::optional<Duration> space_now) {
  std::vector<Message> messages;
  append_messages(packet, space_now, std::nullopt, 0, messages);
  return messages;
}

void check_space_time(Duration space_time, Duration space_now) {
  if (std::chrono::abs(space_time - space_now) <= kMaxScheduleTime) return;
  throw InputError(fmt::format("the time {:.3f} s since 1970 is over {} hours from the present, {:.3f} s",
                               to_seconds(space_time), kMaxScheduleTime / 1h, to_seconds(space_now)));
}

ByteVector encode_message(std::string_view address, const std::vector<Argument>& arguments) {
  const MessageHandle message(lo_message_new(), lo_message_free);
  for (const Argument& argument : arguments) {
    if (const auto* text = std::get_if<std::string>(&argument)) {
      lo_message_add_string(message.get(), text->c_str());
    } else {
      lo_message_add_float(message.get(), static_cast<float>(std::get<double>(argument)));
    }
  }
  const std::string path(address);
  ByteVector bytes(lo_message_length(message.get(), path.c_str()));
  lo_message_serialise(message.get(), path.c_str(), bytes.data(), nullptr);
  return bytes;
}

ByteVector encode_bundle(ByteSpan element, Duration space_time) {
  ByteVector bytes(kBundleTag.begin(), kBundleTag.end());
  append_time_tag(bytes, space_time);
  append_word(bytes, static_cast<uint32_t>(element.size()));
  bytes.insert(bytes.end(), element.begin(), element.end());
  return bytes;
}

ByteVector shift_time_tags(ByteSpan packet, Duration old_space_time, Duration new_space_time) {
  ByteVector bytes(packet.begin(), packet.end());
  try {
    split_packet(packet, old_space_time);
  } catch (const InputError&) {
    return bytes;
  }
  shift_nested_time_tags(bytes, old_space_time, new_space_time);
  return bytes;
}

std::string format_untrusted_text(std::string_view text) {
  std::string result(text.substr(0, kMaxUntrustedTextSize));
  std::ranges::replace_if(result, [](unsigned char character) { return character < ' ' || character == 0x7f; }, '?');
  return text.size() > result.size() ? result + "..." : result;
}

}  // namespace viewcast::osc
