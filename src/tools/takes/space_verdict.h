// Decides the output and the exit code of `take start`, `take stop` and `take status` from the recorders' answers.
#pragma once

#include <map>

#include "tools/takes/take_cue.h"

namespace viewcast::takes {

enum class TakeCommand : uint8_t { kStart, kStop, kStatus };

struct SiteAnswer {
  std::optional<PartStatus> status;      // The newest one.
  std::optional<std::string> take_name;  // That the recorder follows, as of that status.
  bool has_answered = false;             // That status is the one that the command waits for.
  bool is_off_air = false;
  bool has_stopped = false;  // The site's gateways were shut down.

  // Whether the recorder has carried out the cue that names this take, or the stop cue if the name is empty.
  [[nodiscard]] bool confirms_cue(const std::optional<std::string>& cue_take_name) const;
  // The recorder is still starting or finishing a part.
  [[nodiscard]] bool is_busy() const {
    return !has_answered && status && (status->phase == PartPhase::kJoining || status->phase == PartPhase::kFinishing);
  }
};

struct SpaceVerdict {
  std::vector<std::string> lines;
  bool is_confirmed = false;  // Every site has answered without a problem, and all have the same take.
};

// `answers` has an entry for each site that has or needs a recorder.
SpaceVerdict make_space_verdict(TakeCommand command, const std::map<std::string, SiteAnswer>& answers);

}  // namespace viewcast::takes
