#include "tools/osc_bridge/cue_output.h"

#include "platform/files/bounded_json.h"
#include "tools/audio/music_message.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::osc {

void CueOutput::add_cue(Duration now, const viewcast_track_message& cue) {
  if (cue.gap != VIEWCAST_TRACK_GAP_NONE) throw InputError(describe_gap(cue));
  const ByteSpan payload = get_payload(cue);
  if (!payload.empty() && payload[0] == '{') return;  // For the recorders of takes.
  for (Message& message : split_packet(payload, now)) {
    if (!message.get_address().starts_with(kReservedPrefix)) add_message(now, std::move(message));
  }
}

void CueOutput::add_music_message(Duration now, Duration capture_time, ByteSpan payload) try {
  const std::optional<audio::MusicMessage> message = audio::parse_music_message(payload);
  if (!message || message->status.empty()) return;
  const nlohmann::json status = parse_bounded_json(message->status);
  const auto revision = status.at("revision").get<uint64_t>();
  const auto error_count = status.at("error_count").get<uint64_t>();
  const auto error = status.at("error").get<std::string>();
  if (std::exchange(music_error_count_, error_count).value_or(error_count) < error_count && !error.empty())
    add_message(now, {.bytes = encode_message(kErrorAddress, {error})});
  if (std::exchange(music_revision_, revision) == revision) return;
  const std::vector<Argument> arguments{status.at("state").get<std::string>(), status.at("piece").get<std::string>(),
                                        status.at("position_s").get<double>()};
  add_message(now,
              {.bytes = encode_message(kMusicStateAddress, arguments), .space_time = capture_time + message->lead});
} catch (const nlohmann::json::exception& error) {
  throw InputError(fmt::format("malformed status of the music: {}", error.what()));
}

void CueOutput::add_message(Duration now, Message message) {
  send_due_messages(now);
  if (message.space_time.value_or(now) <= now) return send_message_(message.bytes);
  if (scheduled_messages_.size() == kMaxScheduledCount)
    throw InputError(fmt::format("a cue was dropped, because {} already wait for their time", kMaxScheduledCount));
  scheduled_messages_.emplace(*message.space_time, std::move(message.bytes));
  ++revision_;
}

ScheduledMessages CueOutput::list_scheduled_cues() const {
  ScheduledMessages cues = scheduled_messages_;
  std::erase_if(cues, [](const auto& entry) {
    return std::string_view(reinterpret_cast<const char*>(entry.second.data())).starts_with(kReservedPrefix);
  });
  return cues;
}

void CueOutput::add_scheduled_messages(ScheduledMessages messages) {
  revision_ += messages.size();
  scheduled_messages_.merge(messages);
}

Duration CueOutput::send_due_messages(Duration now) {
  for (auto entry = scheduled_messages_.begin(); entry != scheduled_messages_.end();
       entry = scheduled_messages_.erase(entry)) {
    if (entry->first > now) return entry->first;
    send_message_(entry->second);
    ++revision_;
  }
  return Duration::max();
}

}  // namespace viewcast::osc
