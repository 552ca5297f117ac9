#include "tools/takes/part_sequence.h"

#include <fmt/format.h>

#include <algorithm>

namespace viewcast::takes {
namespace {

// Cues past this limit wait until a part has finished.
constexpr size_t kMaxRunningPartCount = 4;
// A status has no room for more.
constexpr size_t kMaxEarlierProblemCount = 8;

std::string describe_interrupted_take(const std::string& take_name) {
  return fmt::format("earlier take {}: its recorder ended before it", take_name);
}

}  // namespace

PartSequence::PartSequence(const PartRecorder::Settings& settings, SpaceMonitor& space)
    : PartSequence(
          [settings, &space](const std::string& take_name, TimePoint start_time, const PartFileOptions& file_options) {
            return std::make_unique<PartRecorder>(settings, take_name, start_time, space.read_space(),
                                                  space.get_pending_cues(), file_options);
          },
          [&space] { return space.read_space(); }) {}

void PartSequence::record_interrupted_take(const std::string& take_name) {
  earlier_problems_.push_front(describe_interrupted_take(take_name));
}

void PartSequence::follow_take(const std::optional<std::string>& take_name, TimePoint cue_time,
                               const PartFileOptions& file_options, bool is_private_cue) {
  if (take_name_ && take_name_ != take_name) {
    parts_.back()->stop_take(cue_time, is_private_cue);
    take_name_.reset();
    if (is_private_cue) private_stop_time_ = cue_time;
  }
  remove_ended_parts();
  if (!take_name) has_stop_verdict_ = parts_.empty() || get_status().has_ended();
  if (take_name_ || !take_name || parts_.size() == kMaxRunningPartCount) return;
  if (std::exchange(has_stop_verdict_, false)) {
    parts_.clear();
    earlier_problems_.clear();
  }
  earlier_problems_.remove(describe_interrupted_take(*take_name));  // The new part lists what that take lacks.
  take_name_ = take_name;
  private_stop_time_ = kNever;
  has_missed_take_end_ = false;
  parts_.push_back(create_part_(*take_name, cue_time, file_options));
  remove_ended_parts();
}

void PartSequence::record_remote_take(const std::string& take_name, TimePoint time) {
  if (time > private_stop_time_ && parts_.back()->get_status().take_name == take_name) has_missed_take_end_ = true;
}

// The last part stays, since it supplies the status.
void PartSequence::remove_ended_parts() {
  parts_.remove_if([this](const std::unique_ptr<RunningPart>& part) {
    const PartStatus status = part->get_status();
    if (part == parts_.back() || !status.has_ended()) return false;
    if (!status.problem.empty())
      earlier_problems_.push_front(fmt::format("earlier take {}: {}", status.take_name, status.problem));
    return true;
  });
  if (earlier_problems_.size() > kMaxEarlierProblemCount) earlier_problems_.resize(kMaxEarlierProblemCount);
}

PartStatus PartSequence::get_status() const {
  PartStatus status = parts_.empty() ? PartStatus() : parts_.back()->get_status();
  if (!take_name_ && parts_.size() > 1 && status.has_ended()) status.phase = PartPhase::kFinishing;
  const auto add_problem = [&](const std::string& text) {
    status.problem += (status.problem.empty() ? "" : "; ") + text;
  };
  if (has_missed_take_end_) add_problem("its part ended before the take");
  status.is_problem_earlier = status.problem.empty() && !earlier_problems_.empty();
  std::ranges::for_each(earlier_problems_, add_problem);
  return status;
}

PartStatus PartSequence::update_status() {
  PartStatus status = get_status();
  SpaceState space = read_space_();
  if (take_name_) parts_.back()->update_space(space);
  if (status.phase == PartPhase::kIdle || status.has_ended()) {
    space.site_names.insert(status.site_names.begin(), status.site_names.end());
    status.site_names = space.list_expected_sites();
  }
  return status;
}

}  // namespace viewcast::takes
