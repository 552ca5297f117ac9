// A recorder's parts of consecutive takes: the one that is being recorded, and earlier ones that are still finishing.
#pragma once

#include <list>

#include "tools/takes/part_files.h"
#include "tools/takes/space_monitor.h"

namespace viewcast::takes {

class PartSequence {
 public:
  PartSequence(PartRecorder::Settings settings, SpaceMonitor& space) : settings_(std::move(settings)), space_(space) {}

  // Call it regularly. If `take_name` has changed, it stops the running part and starts one of that take. `cue_time` is
  // on the client library's clock.
  void follow_take(const std::optional<std::string>& take_name, TimePoint cue_time,
                   const PartFileOptions& file_options);
  [[nodiscard]] PartStatus get_status() const;
  // Also reads the space, which costs more. Call it for each status that is published.
  PartStatus update_status();

 private:
  PartRecorder::Settings settings_;
  SpaceMonitor& space_;
  std::optional<std::string> take_name_;  // Of the last part, until it is stopped.
  std::list<PartRecorder> parts_;
};

}  // namespace viewcast::takes
