#include "tools/osc_bridge/cue_input.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "tools/music/music_command.h"
#include "tools/osc_bridge/cue_output.h"
#include "tools/takes/take_cue.h"

namespace viewcast::osc {
namespace {

constexpr std::string_view kTakeStartAddress = "/viewcast/take/start";
constexpr std::string_view kTakeStopAddress = "/viewcast/take/stop";
constexpr size_t kMaxPacketSize = VIEWCAST_MAX_TRACK_MESSAGE_SIZE - kBundleOverhead;
constexpr Duration kRetryInterval = 5ms;
// Between two gateways' clocks. A larger step corrects a wrong clock, whose times must not hold up later cues.
constexpr Duration kMaxClockStep = 5s;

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

// The clock of the space can step back at a takeover. Cues leave in the order of their times, so these must not.
Duration CueInput::read_arrival_time(Duration space_now) {
  if (space_now > last_arrival_time_ || space_now < last_arrival_time_ - kMaxClockStep) last_arrival_time_ = space_now;
  return last_arrival_time_;
}

void CueInput::add_packet(Duration now, Duration space_offset, ByteSpan packet) {
  std::vector<Message> messages = split_packet(packet, now + space_offset);
  std::erase_if(messages, is_own_report);
  if (messages.empty()) return;
  if (packet.size() > kMaxPacketSize)
    throw InputError(fmt::format("an OSC packet has {} bytes; the limit is {}", packet.size(), kMaxPacketSize));
  if (cues_.size() + take_commands_.size() >= kMaxQueuedCount)
    throw InputError(fmt::format("a cue was dropped, because {} already wait to be published", kMaxQueuedCount));
  const bool is_delayed = delay_ > 0s && std::ranges::none_of(messages, [](const Message& message) {
                            return message.space_time.has_value();
                          });
  const Duration default_time = read_arrival_time(now + space_offset) + (is_delayed ? delay_ : 0s);
  ScheduledTakes take_commands;
  for (const Message& message : messages) {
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
  add_scheduled_takes(std::move(take_commands));
  cues_.push_back({is_delayed ? encode_bundle(packet, default_time) : ByteVector(packet.begin(), packet.end()), now});
}

void CueInput::add_scheduled_takes(ScheduledTakes takes) {
  revision_ += takes.size();
  take_commands_.merge(takes);
}

Duration CueInput::publish_cues(Duration now, Duration space_offset,
                                const std::function<bool(ByteSpan payload, Duration capture_time)>& publish_cue) {
  while (!take_commands_.empty() && take_commands_.begin()->first <= now + space_offset) {
    const std::optional<std::string> label = take_commands_.extract(take_commands_.begin()).mapped();
    ++revision_;
    const std::string text =
        takes::format_take_cue(label ? std::optional(takes::make_take_name(*label)) : std::nullopt);
    cues_.push_back({{text.begin(), text.end()}, now});
  }
  while (!cues_.empty() && publish_cue(cues_.front().payload, cues_.front().arrival_time)) cues_.pop_front();
  if (!cues_.empty()) return now + kRetryInterval;
  return take_commands_.empty() ? Duration::max() : take_commands_.begin()->first - space_offset;
}

}  // namespace viewcast::osc
