#include "tools/takes/part_sequence.h"

namespace viewcast::takes {
namespace {

// Cues past this limit wait until a part has finished.
constexpr size_t kMaxRunningPartCount = 4;

bool has_ended(const PartStatus& status) {
  return status.phase == PartPhase::kFinished || status.phase == PartPhase::kFailed;
}

}  // namespace

void PartSequence::follow_take(const std::optional<std::string>& take_name, TimePoint cue_time,
                               const PartFileOptions& /*file_options*/) {
  if (take_name_ && take_name_ != take_name) {
    parts_.back().stop_take(cue_time);
    take_name_.reset();
  }
  // The last part supplies the status.
  parts_.remove_if(
      [this](const PartRecorder& part) { return &part != &parts_.back() && has_ended(part.get_status()); });
  if (take_name_ || !take_name || parts_.size() == kMaxRunningPartCount) return;
  take_name_ = take_name;
  parts_.emplace_back(settings_, *take_name, cue_time, space_.read_space());
}

PartStatus PartSequence::get_status() const {
  return parts_.empty() ? PartStatus() : parts_.back().get_status();
}

PartStatus PartSequence::update_status() {
  PartStatus status = get_status();
  const SpaceState space = space_.read_space();
  if (take_name_) parts_.back().update_space(space);
  if (status.phase == PartPhase::kIdle || has_ended(status)) {
    std::set<std::string> site_names = space.site_names;
    site_names.insert(status.site_names.begin(), status.site_names.end());
    status.site_names.assign(site_names.begin(), site_names.end());
  }
  return status;
}

}  // namespace viewcast::takes
