// A studio's recorder: follows the cues, runs a PartRecorder for each take, and publishes its status.
#include <unistd.h>

#include <algorithm>
#include <list>

#include "core/base/error.h"
#include "platform/files/sync_file.h"
#include "tools/recording/recorder.h"
#include "tools/takes/part_recorder.h"
#include "tools/takes/take_clients.h"

namespace viewcast::takes {
namespace {

constexpr Duration kPollInterval = 20ms;
// Cues past this limit wait until a part has finished.
constexpr size_t kMaxRunningPartCount = 4;

std::vector<const char*> list_control_track_names() {
  std::vector<const char*> names(kCueTrackNames.begin(), kCueTrackNames.end());
  names.push_back(kStatusTrackName);
  return names;
}

void create_writable_directory(const std::filesystem::path& directory) {
  try {
    create_synced_directories(directory);
    check_system_call(access((directory / ".").c_str(), W_OK), "access");
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: {}", directory.string(), error.code().message()));
  }
}

bool has_ended(const PartStatus& status) {
  return status.phase == PartPhase::kFinished || status.phase == PartPhase::kFailed;
}

class StudioRecorder {
 public:
  StudioRecorder(const TakeConnection& connection, const std::filesystem::path& directory)
      : settings_{connection.viewer, check_track_credential(connection.track_credential_path, kStatusTrackName),
                  directory},
        subscriber_(create_subscriber(connection.viewer, list_control_track_names())),
        layout_options_{.connection = connection.viewer},
        layout_source_(layout_options_, read_process_clock()),
        publisher_(create_publisher(connection)),
        subscriber_log_(connection.viewer),
        publisher_log_({connection.viewer.gateway_addresses, connection.track_credential_path}) {
    create_writable_directory(directory);
  }

  void poll_cues() {
    subscriber_.wait_for(kPollInterval);
    subscriber_log_.record_state(subscriber_);
    publisher_log_.record_state(publisher_);
    while (const viewcast_track_message* message = subscriber_.poll_message()) {
      if (const std::optional<TakeCue> cue = parse_take_message(*message).cue)
        cues_.merge_cue(TimePoint(Duration(message->capture_time_us)), *cue);
    }
    follow_cue();
    publish_status();
  }

 private:
  SpaceState read_space() {
    SpaceState space{.unix_offset = Duration(recording::read_wall_clock_offset_us())};
    if (const std::optional<SpaceClock> clock = subscriber_.get_space_clock())
      space = {.unix_offset = Duration(clock->offset_us), .clock_error = Duration(clock->error_us)};
    for (const viewcast_track_info& track : subscriber_.list_tracks().value_or(std::vector<viewcast_track_info>())) {
      const std::string name = track.track;
      if (std::ranges::none_of(kOmittedTrackPatterns,
                               [&](const char* pattern) { return recording::matches_pattern(pattern, name); }))
        space.site_names.emplace(name.substr(0, name.find('/')));
    }
    for (const std::string& name : subscriber_.list_unreachable_sites().value_or(std::vector<std::string>())) {
      if (!name.empty()) space.site_names.insert(name);
    }
    layout_source_.take_captures();
    for (const StreamId stream : layout_source_.list_known_streams()) {
      const std::string& name = layout_source_.get_stream_name(stream);
      space.site_names.emplace(name.substr(0, name.find('/')));
    }
    return space;
  }

  void follow_cue() {
    if (take_name_ && take_name_ != cues_.get_take_name()) {
      parts_.back().stop_take(cues_.get_cue_time());
      take_name_.reset();
    }
    // The last part supplies the status.
    parts_.remove_if(
        [this](const PartRecorder& part) { return &part != &parts_.back() && has_ended(part.get_status()); });
    const std::optional<std::string>& name = cues_.get_take_name();
    if (take_name_ || !name || parts_.size() == kMaxRunningPartCount) return;
    take_name_ = name;
    parts_.emplace_back(settings_, *name, cues_.get_cue_time(), read_space());
  }

  void publish_status() {
    const TimePoint now{Duration(publisher_.get_time_us())};
    PartStatus status = parts_.empty() ? PartStatus() : parts_.back().get_status();
    const std::string text = describe_status(status);
    if (std::exchange(logged_text_, text) != text) {
      write_log_line("{}", text);
    } else if (now < status_time_) {
      return;
    }
    status_time_ = now + kRecorderStatusInterval;
    const SpaceState space = read_space();
    if (take_name_) parts_.back().update_space(space);
    if (status.phase == PartPhase::kIdle || has_ended(status)) {
      std::set<std::string> site_names = space.site_names;
      site_names.insert(status.site_names.begin(), status.site_names.end());
      status.site_names.assign(site_names.begin(), site_names.end());
    }
    const std::string message = format_take_message({.cue = cues_.make_cue(now), .status = status});
    try {
      publisher_.publish_message(message.data(), message.size(), now.time_since_epoch().count());
    } catch (const Error& error) {
      // The take continues without its status, and the next status replaces this one.
      if (std::exchange(logged_error_, error.what()) != error.what())
        write_log_line("warning: the status was not published: {}", error.what());
    }
  }

  PartRecorder::Settings settings_;
  TrackClient subscriber_;
  recording::RecordOptions layout_options_;
  recording::StreamRecorder layout_source_;  // It has no streams, and only lists the cameras.
  TrackClient publisher_;
  ConnectionLog subscriber_log_;
  ConnectionLog publisher_log_;
  CueRegister cues_;
  std::optional<std::string> take_name_;  // Of the last part, until it is stopped.
  std::list<PartRecorder> parts_;
  TimePoint status_time_ = kDistantPast;
  std::string logged_text_;
  std::string logged_error_;
};

}  // namespace

void run_recorder(const TakeConnection& connection, const std::filesystem::path& directory,
                  const std::function<bool()>& should_stop) {
  StudioRecorder recorder(connection, directory);
  while (!should_stop()) recorder.poll_cues();
}

}  // namespace viewcast::takes
