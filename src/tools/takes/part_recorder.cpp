#include "tools/takes/part_recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/recording/recorder.h"
#include "tools/takes/part_files.h"

namespace viewcast::takes {
namespace {

constexpr Duration kStatusUpdateInterval = 100ms;

TimePoint read_library_clock() {
  return TimePoint(read_api_clock());
}

bool is_stream(const SourceAccount& source) {
  return parse_stream_name(source.name).has_value();
}

std::string format_count(ptrdiff_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string describe_problem(const PartReport& report) {
  if (report.site_names.empty()) return "no gateway has answered";
  std::vector<std::string> names;
  for (const SourceAccount& source : report.sources) {
    if (source.is_silent || std::ranges::count(source.gaps, GapKind::kWithheld, &Gap::kind) < std::ssize(source.gaps))
      names.push_back(source.name);
  }
  return names.empty() ? "" : fmt::format("gaps in {}", fmt::join(names, ", "));
}

}  // namespace

PartRecorder::PartRecorder(const Settings& settings, const std::string& take_name, TimePoint start_time,
                           SpaceState space)
    : options_{.connection = settings.connection,
               .ranking = {settings.site_name + "/*"},
               .tracks = {settings.site_name + "/*"},
               .site_names = {settings.site_name},
               .excluded_tracks = {kOmittedTrackPatterns.begin(), kOmittedTrackPatterns.end()}},
      space_(std::move(space)),
      report_{.take_name = take_name,
              .site_name = settings.site_name,
              .start_time = start_time,
              .join_time = read_library_clock()},
      status_{.phase = PartPhase::kJoining, .take_name = take_name},
      thread_([this, directory = settings.directory](const std::stop_token& stop_token) {
        try {
          record_part(stop_token, directory);
        } catch (const std::exception& error) {
          const std::scoped_lock lock(mutex_);
          status_.phase = PartPhase::kFailed;
          status_.problem = error.what();
        }
      }) {}

void PartRecorder::update_space(const SpaceState& space) {
  const std::scoped_lock lock(mutex_);
  space_.site_names.insert(space.site_names.begin(), space.site_names.end());
  // A part keeps its clock: the wall clock and that of the space may be far apart.
  if (!space.clock_error || !space_.clock_error) return;
  space_.unix_offset = space.unix_offset;
  space_.clock_error = std::max(*space_.clock_error, *space.clock_error);
}

void PartRecorder::stop_take(TimePoint stop_time) {
  const std::scoped_lock lock(mutex_);
  report_.stop_time = stop_time;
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
    report.site_names.assign(space_.site_names.begin(), space_.site_names.end());
  }
  report.clock_error = space_.clock_error;
  report.shift_times(space_.unix_offset);
  recorder.set_unix_offset_us(space_.unix_offset.count());
  return report;
}

void PartRecorder::update_status(PartPhase phase, const PartReport& report, bool has_off_air_file) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = read_library_clock() + space_.unix_offset;
  const std::string problem = describe_problem(report);
  const bool has_no_listing = report.site_names.empty() || report.sources.empty();
  const bool is_joining = std::ranges::any_of(report.sources, &SourceAccount::is_joining) ||
                          (has_no_listing && now - report.join_time < recording::kJoinTimeout);
  if (phase == PartPhase::kRecording && status_.phase == PartPhase::kJoining && is_joining) return;
  const ptrdiff_t camera_count = std::ranges::count_if(report.sources, is_stream);
  status_ = {.phase = phase,
             .take_name = report.take_name,
             .summary = fmt::format("{} and {}{}", format_count(camera_count, "camera"),
                                    format_count(std::ssize(report.sources) - camera_count, "track"),
                                    has_off_air_file ? ", with off-air material" : ""),
             .problem = problem,
             .site_names = report.site_names};
}

void PartRecorder::record_part(const std::stop_token& stop_token, const std::filesystem::path& directory) {
  recording::Recorder recorder(options_);
  PartFiles files(directory, [&] { return make_report(recorder); });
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
  lock.unlock();
  files.finish_files();
  for (const std::string& line : verdict.details) write_log_line("{}", line);
  update_status(PartPhase::kFinished, make_report(recorder), files.has_off_air_file());
}

}  // namespace viewcast::takes
