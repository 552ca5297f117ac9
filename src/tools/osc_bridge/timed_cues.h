// What waits for its time in a bridge, in the form that outlasts a restart. All times are on the clock of the space.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast::osc {

using ScheduledMessages = std::multimap<Duration, ByteVector>;
// The label of a take to start, or nothing to stop it.
using ScheduledTakes = std::multimap<Duration, std::optional<std::string>>;

struct TimedCues {
  ScheduledMessages messages;  // Of CueOutput.
  ScheduledTakes takes;        // Of CueInput.

  [[nodiscard]] size_t count_cues() const { return messages.size() + takes.size(); }
  // Removes the cues that were due by space_now, since they may have left before a crash. Returns their number.
  size_t remove_due_cues(Duration space_now);
};

nlohmann::json format_timed_cues(const TimedCues& cues);
// Throws InputError or nlohmann::json::exception.
TimedCues parse_timed_cues(const nlohmann::json& root);

}  // namespace viewcast::osc
