#include "tools/takes/part_recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/recording/presentation_time.h"
#include "tools/recording/recorder.h"

namespace viewcast::takes {
namespace {

constexpr Duration kStatusUpdateInterval = 100ms;
// The times of the cue and of the messages are estimates.
constexpr Duration kTrackStartMargin = 100ms;

TimePoint read_library_clock() {
  return TimePoint(read_api_clock());
}

bool is_stream(const SourceAccount& source) {
  return parse_stream_name(source.name).has_value();
}

bool is_track(const SourceAccount& source) {
  return source.name.find('/') != std::string::npos && !is_stream(source);
}

std::vector<std::string> select_site_tracks(std::vector<std::string> names, const std::string& site_name) {
  std::erase_if(names, [&](const std::string& name) { return !recording::matches_pattern(site_name + "/*", name); });
  return names;
}

// The take's first part fetches each later cue, whatever the error of its capture time. A further part must not repeat
// it.
recording::PendingCues select_earlier_cues(recording::PendingCues cues, TimePoint take_start_time) {
  const TimePoint end_time = take_start_time - recording::kMaxPresentationLead / 2;
  std::erase_if(cues, [&](const auto& entry) { return entry.second.capture_time >= end_time; });
  return cues;
}

std::string format_count(ptrdiff_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace

std::vector<std::string> SpaceState::list_expected_sites() const {
  std::vector<std::string> names;
  std::ranges::set_union(site_names, unreachable_site_names, std::back_inserter(names));
  return names;
}

PartRecorder::PartRecorder(const Settings& settings, const std::string& take_name, TimePoint start_time,
                           SpaceState space, recording::PendingCues pending_cues, PartFileOptions file_options)
    : options_{.connection = settings.connection,
               .ranking = {settings.site_name + "/*"},
               .tracks = {settings.site_name + "/*"},
               .site_names = {settings.site_name},
               .excluded_tracks = {kOmittedTrackPatterns.begin(), kOmittedTrackPatterns.end()},
               .presented_tracks = select_site_tracks(space.presented_tracks, settings.site_name),
               .pending_cues = select_earlier_cues(std::move(pending_cues), start_time)},
      unfinished_takes_(settings.directory, settings.site_name),
      space_(std::move(space)),
      report_{.take_name = take_name,
              .site_name = settings.site_name,
              .start_time = start_time,
              .join_time = read_library_clock()},
      status_{.phase = PartPhase::kJoining, .take_name = take_name},
      thread_([this, directory = settings.directory, file_options](const std::stop_token& stop_token) {
        try {
          record_part(stop_token, directory, file_options);
        } catch (const std::exception& error) {
          unfinished_takes_.remove_take(report_.take_name);
          const std::scoped_lock lock(mutex_);
          status_.phase = PartPhase::kFailed;
          status_.problem = error.what();
        }
      }) {}

void PartRecorder::update_space(const SpaceState& space) {
  const std::scoped_lock lock(mutex_);
  space_.site_names.insert(space.site_names.begin(), space.site_names.end());
  space_.unreachable_site_names = space.unreachable_site_names;
  space_.stopped_site_names = space.stopped_site_names;
  // A part keeps its clock: the wall clock and that of the space may be far apart.
  if (!space.clock_error || !space_.clock_error) return;
  space_.unix_offset = space.unix_offset;
  space_.clock_error = std::max(*space_.clock_error, *space.clock_error);
}

void PartRecorder::stop_take(TimePoint stop_time, bool is_private_cue) {
  const std::scoped_lock lock(mutex_);
  report_.stop_time = stop_time;
  report_.is_stop_private = is_private_cue;
  thread_.request_stop();
}

PartStatus PartRecorder::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

// Returns it on the clock of the space.
PartReport PartRecorder::make_report(recording::Recorder& recorder) {
  const std::vector<StreamId> streams = recorder.get_streams().list_known_streams();
  const std::scoped_lock lock(mutex_);
  PartReport report = report_;
  report.sources = recorder.list_accounts();
  const std::vector<SiteLayout>& sites = recorder.get_streams().get_layout().sites;
  for (const SiteLayout& site : sites) {
    if (std::ranges::count(streams, make_site_id(site.site_name), &StreamId::site) > 0)
      space_.site_names.insert(site.site_name);
  }
  if (!sites.empty()) {
    space_.site_names.insert(report.site_name);
    report.site_names = space_.list_expected_sites();
    report.stopped_site_names.assign(space_.stopped_site_names.begin(), space_.stopped_site_names.end());
  }
  report.clock_error = space_.clock_error;
  report.shift_times(space_.unix_offset);
  recorder.set_unix_offset_us(space_.unix_offset.count());
  return report;
}

void PartRecorder::update_status(PartPhase phase, const PartReport& report, bool has_off_air_file) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = read_library_clock() + space_.unix_offset;
  const std::string problem = describe_part_problem(report);
  const bool has_no_listing = report.site_names.empty() || report.sources.empty();
  const bool is_joining = std::ranges::any_of(report.sources, &SourceAccount::is_joining) ||
                          (has_no_listing && now - report.join_time < recording::kJoinTimeout);
  if (phase == PartPhase::kRecording && status_.phase == PartPhase::kJoining && is_joining) return;
  status_ = {
      .phase = phase,
      .take_name = report.take_name,
      .summary = fmt::format("{} and {}{}", format_count(std::ranges::count_if(report.sources, is_stream), "camera"),
                             format_count(std::ranges::count_if(report.sources, is_track), "track"),
                             has_off_air_file ? ", with off-air material" : ""),
      .problem = problem,
      .site_names = report.site_names};
}

void PartRecorder::record_part(const std::stop_token& stop_token, const std::filesystem::path& directory,
                               const PartFileOptions& file_options) {
  // Neither time changes after the construction.
  const TimePoint track_start_time = std::max(report_.start_time, report_.join_time - kMaxTrackBacklog);
  recording::Recorder recorder(options_, track_start_time - kTrackStartMargin);
  PartFiles files(directory, [&] { return make_report(recorder); }, file_options);
  // The name of a private take must not reach the public status.
  if (!file_options.is_private_take) unfinished_takes_.add_take(report_.take_name);
  for (TimePoint update_time = kDistantPast; !stop_token.stop_requested();) {
    recorder.poll_sources(files);
    if (read_library_clock() < update_time) continue;
    update_time = read_library_clock() + kStatusUpdateInterval;
    update_status(PartPhase::kRecording, make_report(recorder), files.has_off_air_file());
  }
  const TimePoint end_time = read_library_clock();
  update_status(PartPhase::kFinishing, make_report(recorder), files.has_off_air_file());
  const recording::Verdict verdict = recorder.finish_recording(files);
  std::unique_lock lock(mutex_);
  report_.end_time = end_time;
  const bool has_stop_cue = report_.stop_time.has_value();
  lock.unlock();
  files.finish_files();
  if (has_stop_cue) unfinished_takes_.remove_take(report_.take_name);
  for (const std::string& line : verdict.details) write_log_line("{}", line);
  update_status(PartPhase::kFinished, make_report(recorder), files.has_off_air_file());
}

}  // namespace viewcast::takes
