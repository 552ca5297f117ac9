// What waits for its time in a bridge, in the form that outlasts a restart. All times are on the clock of the space.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/units.h"
#include "sdk/client/input_privacy.h"

namespace viewcast::osc {

using ScheduledMessages = std::multimap<Duration, ByteVector>;

struct TakeCommand {
  std::optional<std::string> label;  // Of a take to start, or nothing to stop it.
  InputPrivacy privacy = InputPrivacy::kUndecided;
  Duration arrival_time{};  // On the clock of the client library. It is not stored.

  bool operator==(const TakeCommand&) const = default;
};

using ScheduledTakes = std::multimap<Duration, TakeCommand>;

struct TimedCues {
  ScheduledMessages messages;  // Of CueOutput.
  ScheduledTakes takes;        // Of CueInput.

  [[nodiscard]] size_t count_cues() const { return messages.size() + takes.size(); }
  // Removes the cues that were due by space_now, since they may have left before a crash. Returns their number.
  size_t remove_due_cues(Duration space_now);
};

nlohmann::json format_timed_cues(const TimedCues& cues);
// A take command whose privacy was undecided becomes private. Throws InputError or nlohmann::json::exception.
TimedCues parse_timed_cues(const nlohmann::json& root);

}  // namespace viewcast::osc
