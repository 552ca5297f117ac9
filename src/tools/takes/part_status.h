// What a recorder reports of its part of a take.
#pragma once

#include <string>
#include <vector>

#include "platform/files/json_field.h"

namespace viewcast::takes {

enum class PartPhase : uint8_t {
  kIdle,     // The recorder has had no take.
  kJoining,  // A camera has not delivered a frame with all its layers yet, and its time to join has not passed.
  kRecording,
  kFinishing,  // The take has stopped, and the files are not synced yet.
  kFinished,
  kFailed,  // A file could not be written.
};

struct PartStatus {
  PartPhase phase = PartPhase::kIdle;
  std::string take_name;
  std::string summary;  // Such as "10 cameras and 2 tracks".
  std::string problem;  // Empty while nothing is missing.
  // `problem` only names earlier takes, each of which a start has ended since the previous stop.
  bool is_problem_earlier = false;
  std::vector<std::string> site_names;  // That have a camera or a track, and so need a recorder.

  [[nodiscard]] bool has_ended() const { return phase == PartPhase::kFinished || phase == PartPhase::kFailed; }
};

const char* get_phase_name(PartPhase phase);
// Shortens the texts and omits sites, so that the result fits a track's message.
nlohmann::json format_part_status(const PartStatus& status);
// Throws InputError.
PartStatus read_part_status(const JsonField& part);

}  // namespace viewcast::takes
