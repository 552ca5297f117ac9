#include "tools/osc_bridge/cue_input.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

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

void CueInput::add_packet(Duration arrival_time, Duration space_offset, ByteSpan packet) {
  std::vector<Message> messages = split_packet(packet, arrival_time + space_offset);
  std::erase_if(messages, is_own_report);
  if (messages.empty()) return;
  if (packet.size() > kMaxPacketSize)
    throw InputError(fmt::format("an OSC packet has {} bytes; the limit is {}", packet.size(), kMaxPacketSize));
  if (cues_.size() + take_commands_.size() >= kMaxQueuedCount)
    throw InputError(fmt::format("a cue was dropped, because {} already wait to be published", kMaxQueuedCount));
  const bool is_delayed = delay_ > 0s && std::ranges::none_of(messages, [](const Message& message) {
                            return message.space_time.has_value();
                          });
  const Duration default_time = read_arrival_time(arrival_time + space_offset) + (is_delayed ? delay_ : 0s);
  ScheduledTakes take_commands;
  for (const Message& message : messages) {
    const std::string_view address = message.get_address();
    if (address.starts_with(music::kCommandPrefix)) {
      music::parse_command(message);
    } else if (address == kTakeStartAddress || address == kTakeStopAddress) {
      if (const std::optional<std::string> label = read_take_label(message))
        take_commands.emplace(
            message.space_time.value_or(default_time),
            TakeCommand{.label = address == kTakeStartAddress ? label : std::nullopt, .arrival_time = arrival_time});
    } else if (address.starts_with(kReservedPrefix)) {
      throw InputError(fmt::format("{}: unknown command; expected {}COMMAND, {} or {}", format_untrusted_text(address),
                                   music::kCommandPrefix, kTakeStartAddress, kTakeStopAddress));
    }
  }
  queue_due_takes(arrival_time, space_offset);
  queue_cue({is_delayed ? encode_bundle(packet, default_time) : ByteVector(packet.begin(), packet.end()), arrival_time,
             arrival_time});
  add_scheduled_takes(std::move(take_commands));
}

void CueInput::add_scheduled_takes(ScheduledTakes takes) {
  revision_ += takes.size();
  take_commands_.merge(takes);
}

void CueInput::queue_cue(Cue cue) {
  cue.capture_time = last_capture_time_ = std::max(cue.capture_time, last_capture_time_);
  cues_.push_back(std::move(cue));
}

void CueInput::queue_due_takes(Duration time, Duration space_offset) {
  while (!take_commands_.empty() && take_commands_.begin()->first <= time + space_offset) {
    const Duration due_time = take_commands_.begin()->first - space_offset;
    const TakeCommand take = take_commands_.extract(take_commands_.begin()).mapped();
    ++revision_;
    const std::string text =
        takes::format_take_cue(take.label ? std::optional(takes::make_take_name(*take.label)) : std::nullopt);
    queue_cue({{text.begin(), text.end()}, due_time, take.arrival_time, take.privacy});
  }
}

bool CueInput::update_take_privacy(const Publisher& publisher) {
  for (TakeCommand& take : std::views::values(take_commands_)) {
    if (take.privacy != InputPrivacy::kUndecided) continue;
    take.privacy = publisher.poll_privacy(take.arrival_time);
    if (take.privacy == InputPrivacy::kUndecided) return false;
    ++revision_;
  }
  return true;
}

Duration CueInput::publish_cues(Duration drain_time, Duration space_offset, const Publisher& publisher) {
  queue_due_takes(drain_time, space_offset);
  for (; !cues_.empty(); cues_.pop_front()) {
    Cue& cue = cues_.front();
    if (cue.capture_time < publisher.min_capture_time) {
      cue.capture_time = publisher.min_capture_time;
      if (cue.privacy == InputPrivacy::kPublic) cue.privacy = InputPrivacy::kUndecided;
    }
    if (cue.privacy == InputPrivacy::kUndecided && cue.capture_time > cue.arrival_time) {
      cue.privacy = publisher.poll_privacy(cue.arrival_time);
      if (cue.privacy == InputPrivacy::kUndecided) break;
    }
    if (!publisher.publish_cue(cue.payload, cue.capture_time, cue.privacy == InputPrivacy::kPrivate)) break;
  }
  if (!update_take_privacy(publisher) || !cues_.empty()) return drain_time + kRetryInterval;
  return take_commands_.empty() ? Duration::max() : take_commands_.begin()->first - space_offset;
}

}  // namespace viewcast::osc
