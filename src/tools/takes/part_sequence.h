// A recorder's parts of consecutive takes: the one that is being recorded, and earlier ones that are still finishing.
//
// A start ends the earlier take without a verdict. So the status covers every take since the previous stop: it names
// their problems, and is kFinishing until all of them are on the disk.
#pragma once

#include <list>
#include <memory>

#include "tools/takes/space_monitor.h"

namespace viewcast::takes {

class PartSequence {
 public:
  using PartFactory = std::function<std::unique_ptr<RunningPart>(const std::string& take_name, TimePoint start_time,
                                                                 const PartFileOptions& file_options)>;

  PartSequence(PartFactory create_part, std::function<SpaceState()> read_space)
      : create_part_(std::move(create_part)), read_space_(std::move(read_space)) {}
  // Its parts are PartRecorders.
  PartSequence(const PartRecorder::Settings& settings, SpaceMonitor& space);

  // An earlier process has left its part of that take unfinished. Call it before follow_take.
  void record_interrupted_take(const std::string& take_name);
  // Call it regularly. If `take_name` has changed, it stops the running part and starts one of that take. `cue_time` is
  // on the client library's clock. A private cue was sent off the air.
  void follow_take(const std::optional<std::string>& take_name, TimePoint cue_time, const PartFileOptions& file_options,
                   bool is_private_cue);
  // Another site was in that take at `time`, which is on the client library's clock.
  void record_remote_take(const std::string& take_name, TimePoint time);
  [[nodiscard]] PartStatus get_status() const;
  // Also reads the space, which costs more. Call it for each status that is published.
  PartStatus update_status();

 private:
  void remove_ended_parts();

  PartFactory create_part_;
  std::function<SpaceState()> read_space_;
  std::optional<std::string> take_name_;  // Of the last part, until it is stopped.
  std::list<std::unique_ptr<RunningPart>> parts_;
  std::list<std::string> earlier_problems_;  // Of the parts that have left parts_, the newest first.
  bool has_stop_verdict_ = false;            // No take runs, and all parts have ended.
  TimePoint private_stop_time_ = kNever;     // Of the private cue that has ended the last part.
  bool has_missed_take_end_ = false;         // Another site was in that take after private_stop_time_.
};

}  // namespace viewcast::takes
