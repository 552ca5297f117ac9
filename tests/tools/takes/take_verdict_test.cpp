// Draws take commands and faults, and compares each verdict with the frames that a model of the disks holds.
//
// The sites have one camera each, whose frame of tick N has the sequence number N. The network and the disks are
// models. The accounting, the statuses and the verdicts are those of the programs.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "tools/takes/part_sequence.h"
#include "tools/takes/space_verdict.h"

namespace viewcast::takes {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr int kCachedFrameCount = 3;
constexpr int kTicksPerChunk = 10;
constexpr int kAnswerTimeoutTicks = 150;
// The manual permits a stream to begin this long after the cue, and again after a recorder's start without a gateway.
constexpr int kMaxStartTicks = 5;

TimePoint get_tick_time(int tick) {
  return TimePoint(tick * kPeriod);
}

struct StoredPart {
  std::string report_text;
  std::set<int> ticks;
};

struct Take {
  std::string name;
  int start_tick = 0;
  std::optional<int> stop_tick;
  std::map<std::string, std::list<StoredPart>> parts;  // By site.
  bool is_join_disturbed = false;
  // A fault hit a part after the stop cue. The files may then hold every frame without the evidence for that.
  bool is_end_disturbed = false;
};

struct SiteFaults {
  int lan_cut_end_tick = 0;
  int wan_cut_end_tick = 0;
  int slow_disk_end_tick = 0;
  int restart_tick = 0;
};

class SimulatedPart final : public RunningPart {
 public:
  SimulatedPart(Take& take, const std::string& site_name, int tick, std::list<SimulatedPart*>& running_parts)
      : take_(take),
        stored_(take.parts[site_name].emplace_back()),
        running_parts_(running_parts),
        report_{.take_name = take.name,
                .site_name = site_name,
                .part_number = static_cast<int>(take.parts[site_name].size()),
                .start_time = get_tick_time(take.start_tick),
                .join_time = get_tick_time(tick),
                .site_names = {"lon", "nyc"}},
        completeness_(report_.join_time),
        stream_{.site = make_site_id(site_name)},
        tick_(tick) {
    completeness_.set_tick_period(kPeriod);
    completeness_.set_required_streams(report_.join_time, std::array{stream_});
    running_parts_.push_back(this);
    store_chunk();
  }
  ~SimulatedPart() override {
    record_fault();
    running_parts_.remove(this);
  }

  void update_space(const SpaceState& /*space*/) override {}
  void stop_take(TimePoint stop_time, bool /*is_private_cue*/) override {
    report_.stop_time = stop_time;
    if (phase_ == PartPhase::kFailed) return;
    phase_ = PartPhase::kFinishing;
    end_tick_ = tick_;
    completeness_.set_required_streams(get_tick_time(tick_), {});
  }
  [[nodiscard]] PartStatus get_status() const override {
    return {.phase = phase_,
            .take_name = take_.name,
            .problem = phase_ == PartPhase::kFailed ? "Input/output error" : describe_part_problem(make_report()),
            .site_names = report_.site_names};
  }

  void fail_disk() {
    record_fault();
    if (!has_ended()) phase_ = PartPhase::kFailed;
  }

  void advance_tick(int tick, const SiteFaults& faults) {
    tick_ = tick;
    if (has_ended()) return;
    const bool is_connected = tick >= faults.lan_cut_end_tick;
    const bool is_disk_ready = tick >= faults.slow_disk_end_tick;
    if (is_disk_ready && tick % kTicksPerChunk == 0 && !end_tick_) store_chunk();
    if (!completeness_.list_subscribed_streams().empty()) receive_frames(is_connected);
    if (phase_ == PartPhase::kJoining && !make_report().sources[0].is_joining) phase_ = PartPhase::kRecording;
    if (!end_tick_ || !is_disk_ready) return;
    if (!completeness_.list_subscribed_streams().empty() && tick < *end_tick_ + 24) return;
    recording::Verdict verdict;
    completeness_.append_verdict(get_tick_time(*end_tick_), {}, [](StreamId /*stream*/) { return ""; }, verdict);
    report_.end_time = get_tick_time(*end_tick_);
    store_chunk();
    phase_ = PartPhase::kFinished;
  }

 private:
  [[nodiscard]] bool has_ended() const { return PartStatus{.phase = phase_}.has_ended(); }

  void record_fault() { take_.is_end_disturbed |= !has_ended() && take_.stop_tick; }

  void receive_frames(bool is_connected) {
    completeness_.record_refusal(get_tick_time(tick_), stream_, {.text = is_connected ? "" : "no gateway answers"});
    if (!is_connected) {
      take_.is_join_disturbed |= ticks_.empty();
      return record_fault();
    }
    for (int tick = std::max(next_frame_tick_, tick_ - kCachedFrameCount); tick <= tick_; ++tick) {
      recording::Capture capture{.stream = stream_,
                                 .envelope = {.sequence = static_cast<uint64_t>(tick)},
                                 .capture_time = get_tick_time(tick)};
      capture.layers[0] = {.is_keyframe = true};
      if (completeness_.record_capture(capture) > 0) ticks_.insert(tick);
    }
    next_frame_tick_ = tick_ + 1;
  }

  [[nodiscard]] PartReport make_report() const {
    PartReport report = report_;
    report.sources = {completeness_.make_account(get_tick_time(tick_), stream_, report_.site_name + "/0", 0us)};
    return report;
  }

  void store_chunk() { stored_ = {format_part_report(make_report()), ticks_}; }

  Take& take_;
  StoredPart& stored_;
  std::list<SimulatedPart*>& running_parts_;
  PartReport report_;
  recording::StreamCompleteness completeness_;
  StreamId stream_;
  int tick_;
  int next_frame_tick_ = 0;
  std::optional<int> end_tick_;
  PartPhase phase_ = PartPhase::kJoining;
  std::set<int> ticks_;
};

class SimulatedSpace {
 public:
  explicit SimulatedSpace(uint32_t seed) : random_(seed), fault_interval_ticks_(100 << (seed % 4)) {}

  int draw_integer(int limit) { return static_cast<int>(random_.draw_index(limit)); }

  void advance_ticks(int tick_count) {
    for (int index = 0; index < tick_count; ++index) {
      ++tick_;
      for (auto& [name, site] : sites_) advance_site(name, site);
    }
  }

  // Returns whether the command exits with 0.
  bool run_command(TakeCommand command) {
    if (!takes.empty() && !takes.back().stop_tick) takes.back().stop_tick = tick_;
    cue_ = {.tick = tick_};
    if (command == TakeCommand::kStart)
      cue_.take_name = takes.emplace_back(Take{.name = fmt::format("take-{}", tick_), .start_tick = tick_}).name;
    std::map<std::string, SiteAnswer> answers{{"lon", {}}, {"nyc", {}}};
    for (int index = 0; index < kAnswerTimeoutTicks; ++index) {
      advance_ticks(1);
      for (auto& [name, answer] : answers) read_answer(sites_.at(name), answer);
      if (answers["lon"].has_answered && answers["nyc"].has_answered) break;
    }
    return make_space_verdict(command, answers).is_confirmed;
  }

  void finish_parts() {
    has_faults_ = false;
    advance_ticks(kAnswerTimeoutTicks);
  }

  std::deque<Take> takes;
  int fault_count = 0;
  int crash_count = 0;

 private:
  struct Cue {
    std::optional<std::string> take_name;
    int tick = 0;
  };
  struct Site {
    SiteFaults faults;
    Cue cue;  // These two outlast a crash.
    std::set<std::string> unfinished_take_names;
    std::list<SimulatedPart*> running_parts;
    std::optional<PartSequence> recorder;
  };

  void draw_fault(Site& site) {
    if (!has_faults_ || draw_integer(fault_interval_ticks_) > 0) return;
    const int end_tick = tick_ + 1 + draw_integer(draw_integer(2) == 0 ? 15 : 80);
    const int kind = draw_integer(5);
    if (kind == 0) site.faults.lan_cut_end_tick = end_tick;
    if (kind == 1) site.faults.wan_cut_end_tick = end_tick;
    if (kind == 2) site.faults.slow_disk_end_tick = end_tick;
    if (kind == 3) std::ranges::for_each(site.running_parts, &SimulatedPart::fail_disk);
    if (kind == 4) {
      for (const SimulatedPart* part : site.running_parts) {
        if (!part->get_status().has_ended()) site.unfinished_take_names.insert(part->get_status().take_name);
      }
      site.recorder.reset();
      site.faults.restart_tick = end_tick;
      ++crash_count;
    }
    ++fault_count;
  }

  void advance_site(const std::string& name, Site& site) {
    draw_fault(site);
    if (tick_ < site.faults.restart_tick) return;
    if (!site.recorder) {
      site.recorder.emplace(
          [this, &name, &site](const std::string& take_name, TimePoint /*time*/, const PartFileOptions& /*options*/) {
            Take& take = *std::ranges::find(takes, take_name, &Take::name);
            return std::make_unique<SimulatedPart>(take, name, tick_, site.running_parts);
          },
          [] { return SpaceState{.site_names = {"lon", "nyc"}}; });
      for (const std::string& take_name : std::exchange(site.unfinished_take_names, {}))
        site.recorder->record_interrupted_take(take_name);
    }
    for (SimulatedPart* part : site.running_parts) part->advance_tick(tick_, site.faults);
    if (is_reachable(site)) site.cue = cue_;
    site.recorder->follow_take(site.cue.take_name, get_tick_time(site.cue.tick), {}, /*is_private_cue=*/false);
  }

  [[nodiscard]] bool is_reachable(const Site& site) const {
    return tick_ >= std::max(site.faults.lan_cut_end_tick, site.faults.wan_cut_end_tick);
  }

  void read_answer(Site& site, SiteAnswer& answer) {
    if (!site.recorder || !is_reachable(site)) return;
    answer = {.status = site.recorder->update_status(), .take_name = site.cue.take_name};
    answer.has_answered = answer.confirms_cue(cue_.take_name);
  }

  Random random_;
  int fault_interval_ticks_;
  bool has_faults_ = true;
  int tick_ = 1000;
  Cue cue_;
  std::map<std::string, Site> sites_ = [] {
    std::map<std::string, Site> sites;
    for (const char* name : {"lon", "nyc"}) sites[name];
    return sites;
  }();
};

bool has_every_frame(const Take& take, int skipped_tick_count) {
  return std::ranges::all_of(std::array{"lon", "nyc"}, [&](const char* site_name) {
    if (!take.parts.contains(site_name)) return false;
    std::set<int> ticks;
    for (const StoredPart& part : take.parts.at(site_name)) ticks.insert(part.ticks.begin(), part.ticks.end());
    const int first_tick = take.start_tick + skipped_tick_count;
    return std::distance(ticks.lower_bound(first_tick), ticks.upper_bound(take.stop_tick.value())) ==
           take.stop_tick.value() - first_tick + 1;
  });
}

bool has_promised_frames(const Take& take) {
  return has_every_frame(take, take.is_join_disturbed ? 2 * kMaxStartTicks + 1 : kMaxStartTicks);
}

// No two sequence numbers of one part enclose a recorder's restart, even if the gateway's cache bridges it.
bool has_evidence_of_every_frame(const Take& take) {
  const bool has_restart = std::ranges::any_of(take.parts, [](const auto& entry) { return entry.second.size() > 1; });
  return has_every_frame(take, 0) && !take.is_end_disturbed && !has_restart;
}

bool is_merged_take_complete(const Take& take) {
  std::vector<PartReport> reports;
  for (const auto& [site_name, parts] : take.parts) {
    for (const StoredPart& part : parts) reports.push_back(parse_part_report(part.report_text, site_name));
  }
  const TimePoint start_time = get_tick_time(take.start_tick);
  return !reports.empty() && make_take_report(reports, start_time, start_time).is_complete();
}

// Runs one to three takes, of which a stop ends the last, and checks the exit codes against the disks at that time.
void check_commands(SimulatedSpace& space) {
  const auto first_index = std::ssize(space.takes);
  const int fault_count = space.fault_count;
  const int crash_count = space.crash_count;
  bool are_starts_confirmed = true;
  for (int count = 1 + space.draw_integer(3); count > 0; --count) {
    are_starts_confirmed &= space.run_command(TakeCommand::kStart);
    space.advance_ticks(15 + space.draw_integer(60));
  }
  const bool is_confirmed = space.run_command(TakeCommand::kStop);
  const std::ranges::subrange takes(space.takes.begin() + first_index, space.takes.end());
  if (takes.back().parts.empty()) {
    EXPECT_FALSE(are_starts_confirmed) << takes.back().name;
  } else if (is_confirmed) {
    EXPECT_TRUE(has_promised_frames(takes.back())) << takes.back().name;
    EXPECT_TRUE(is_merged_take_complete(takes.back())) << takes.back().name;
    // A recorder that has crashed knows nothing of the takes before the present one.
    const bool covers_earlier_takes = are_starts_confirmed && space.crash_count == crash_count;
    EXPECT_TRUE(!covers_earlier_takes || std::ranges::all_of(takes, has_promised_frames)) << takes.back().name;
  } else {
    EXPECT_TRUE(space.fault_count > fault_count || !std::ranges::all_of(takes, has_evidence_of_every_frame))
        << takes.back().name;
  }
}

TEST(TakeVerdictTest, ATakeIsCompleteAndConfirmedExactlyIfTheDisksHoldItsFrames) {
  std::map<bool, int> take_counts;  // By completeness.
  for (uint32_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulatedSpace space(seed);
    for (int index = 0; index < 3; ++index) {
      space.advance_ticks(1 + space.draw_integer(40));
      check_commands(space);
    }
    space.finish_parts();
    for (const Take& take : space.takes) {
      const bool is_complete = is_merged_take_complete(take);
      EXPECT_TRUE(is_complete ? has_promised_frames(take) : !has_evidence_of_every_frame(take))
          << take.name << (is_complete ? " is complete" : " is incomplete");
      ++take_counts[is_complete];
    }
  }
  EXPECT_GT(take_counts[true], 500);
  EXPECT_GT(take_counts[false], 200);
}

}  // namespace
}  // namespace viewcast::takes
