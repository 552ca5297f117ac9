// A studio's recorder: follows the cues, runs a PartRecorder for each take, and publishes its status.
#include <unistd.h>

#include <algorithm>

#include "core/base/error.h"
#include "platform/files/sync_file.h"
#include "tools/recording/recorder.h"
#include "tools/takes/part_sequence.h"
#include "tools/takes/take_clients.h"

namespace viewcast::takes {
namespace {

constexpr Duration kPollInterval = 20ms;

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

class StudioRecorder {
 public:
  StudioRecorder(const TakeConnection& connection, const std::filesystem::path& directory)
      : settings_{connection.viewer, check_track_credential(connection.track_credential_path, kStatusTrackName),
                  directory},
        subscriber_(create_subscriber(connection.viewer, list_control_track_names())),
        space_(connection.viewer, subscriber_),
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
    parts_.follow_take(cues_.get_take_name(), cues_.get_cue_time(), {});
    publish_status();
  }

 private:
  void publish_status() {
    const TimePoint now{Duration(publisher_.get_time_us())};
    PartStatus status = parts_.get_status();
    const std::string text = describe_status(status);
    if (std::exchange(logged_text_, text) != text) {
      write_log_line("{}", text);
    } else if (now < status_time_) {
      return;
    }
    status_time_ = now + kRecorderStatusInterval;
    status = parts_.update_status();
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
  SpaceMonitor space_;
  TrackClient publisher_;
  ConnectionLog subscriber_log_;
  ConnectionLog publisher_log_;
  CueRegister cues_;
  PartSequence parts_{settings_, space_};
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
