#include "tools/osc_bridge/cue_input.h"

#include <algorithm>

#include "tools/music/music_command.h"
#include "tools/osc/space_time.h"
#include "tools/osc_bridge/cue_output.h"
#include "tools/takes/take_cue.h"

namespace viewcast::osc {
namespace {

constexpr std::string_view kTakeStartAddress = "/viewcast/take/start";
constexpr std::string_view kTakeStopAddress = "/viewcast/take/stop";
constexpr size_t kMaxPacketSize = VIEWCAST_MAX_TRACK_MESSAGE_SIZE - kBundleOverhead;
constexpr Duration kRetryInterval = 5ms;

// A program may send back what the bridge has sent it.
bool is_own_report(const Message& message) {
  return message.get_address() == kErrorAddress || message.get_address() == kMusicStateAddress;
}

// Returns nothing for the 0 of a released button, and otherwise the label, which may be empty.
std::optional<std::string> read_take_label(const Message& message) try {
  const std::vector<Argument> arguments = message.read_arguments();
  if (arguments.empty() || arguments == std::vector<Argument>{1.0}) return "";
  if (arguments == std::vector<Argument>{0.0}) return std::nullopt;
  const auto* label = std::get_if<std::string>(arguments.data());
  if (arguments.size() > 1 || label == nullptr)
    throw InputError("expected no argument, a string, or a button's 1 or 0");
  takes::make_take_name(*label);
  return *label;
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", message.get_address(), error.what()));
}

}  // namespace

void CueInput::add_packet(Duration now, Duration space_offset, ByteSpan packet) {
  std::vector<Message> messages = split_packet(packet);
  std::erase_if(messages, is_own_report);
  if (messages.empty()) return;
  if (packet.size() > kMaxPacketSize)
    throw InputError(fmt::format("an OSC packet has {} bytes; the limit is {}", packet.size(), kMaxPacketSize));
  if (cues_.size() + take_commands_.size() >= kMaxQueuedCount)
    throw InputError(fmt::format("a cue was dropped, because {} already wait to be published", kMaxQueuedCount));
  const bool is_delayed = delay_ > 0s && std::ranges::none_of(messages, [](const Message& message) {
                            return message.space_time.has_value();
                          });
  const Duration default_time = now + space_offset + (is_delayed ? delay_ : 0s);
  decltype(take_commands_) take_commands;
  for (const Message& message : messages) {
    if (message.space_time) check_space_time(*message.space_time, now + space_offset);
    const std::string_view address = message.get_address();
    if (address.starts_with(music::kCommandPrefix)) {
      music::parse_command(message);
    } else if (address == kTakeStartAddress || address == kTakeStopAddress) {
      if (const std::optional<std::string> label = read_take_label(message))
        take_commands.emplace(message.space_time.value_or(default_time),
                              address == kTakeStartAddress ? label : std::nullopt);
    } else if (address.starts_with(kReservedPrefix)) {
      throw InputError(fmt::format("{}: unknown command; expected {}COMMAND, {} or {}", format_untrusted_text(address),
                                   music::kCommandPrefix, kTakeStartAddress, kTakeStopAddress));
    }
  }
  take_commands_.merge(take_commands);
  cues_.push_back({is_delayed ? encode_bundle(packet, default_time) : ByteVector(packet.begin(), packet.end()), now});
}

Duration CueInput::publish_cues(Duration now, Duration space_offset,
                                const std::function<bool(ByteSpan payload, Duration capture_time)>& publish_cue) {
  while (!take_commands_.empty() && take_commands_.begin()->first <= now + space_offset) {
    const std::optional<std::string> label = take_commands_.extract(take_commands_.begin()).mapped();
    const std::string text =
        takes::format_take_cue(label ? std::optional(takes::make_take_name(*label)) : std::nullopt);
    cues_.push_back({{text.begin(), text.end()}, now});
  }
  while (!cues_.empty() && publish_cue(cues_.front().payload, cues_.front().arrival_time)) cues_.pop_front();
  if (!cues_.empty()) return now + kRetryInterval;
  return take_commands_.empty() ? Duration::max() : take_commands_.begin()->first - space_offset;
}

}  // namespace viewcast::osc
