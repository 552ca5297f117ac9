#include "tools/osc_bridge/timed_cues.h"

#include "tools/osc/osc_packet.h"
#include "tools/takes/take_cue.h"

namespace viewcast::osc {

size_t TimedCues::remove_due_cues(Duration space_now) {
  const auto is_due = [&](const auto& entry) { return entry.first <= space_now; };
  return std::erase_if(messages, is_due) + std::erase_if(takes, is_due);
}

nlohmann::json format_timed_cues(const TimedCues& cues) {
  nlohmann::json root{{"messages", nlohmann::json::array()}, {"takes", nlohmann::json::array()}};
  for (const auto& [time, bytes] : cues.messages)
    root["messages"].push_back({{"space_time_us", time.count()}, {"bytes", nlohmann::json::binary(bytes)}});
  for (const auto& [time, take] : cues.takes) {
    root["takes"].push_back({{"space_time_us", time.count()},
                             {"label", take.label ? nlohmann::json(*take.label) : nullptr},
                             {"is_public", take.privacy == InputPrivacy::kPublic}});
  }
  return root;
}

TimedCues parse_timed_cues(const nlohmann::json& root) {
  const auto read_time = [](const nlohmann::json& entry) { return Duration(entry.at("space_time_us").get<int64_t>()); };
  TimedCues cues;
  for (const nlohmann::json& entry : root.at("messages")) {
    for (Message& message : split_packet(entry.at("bytes").get_binary()))
      cues.messages.emplace(read_time(entry), std::move(message.bytes));
  }
  for (const nlohmann::json& entry : root.at("takes")) {
    const nlohmann::json& label = entry.at("label");
    if (!label.is_null()) takes::make_take_name(label.get<std::string>());  // Throws for a bad label.
    cues.takes.emplace(
        read_time(entry),
        TakeCommand{.label = label.is_null() ? std::nullopt : std::optional(label.get<std::string>()),
                    .privacy = entry.at("is_public").get<bool>() ? InputPrivacy::kPublic : InputPrivacy::kPrivate});
  }
  return cues;
}

}  // namespace viewcast::osc
