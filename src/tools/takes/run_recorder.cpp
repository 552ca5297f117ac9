// A studio's recorder: follows the cues, runs a PartRecorder for each take, and publishes its status.
#include <unistd.h>

#include <algorithm>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "platform/files/sync_file.h"
#include "platform/runtime/process_clock.h"
#include "sdk/client/api_errors.h"
#include "sdk/client/track_inspection.h"
#include "tools/stream_io/connection_log.h"
#include "tools/takes/part_sequence.h"
#include "tools/takes/take_clients.h"
#include "tools/takes/take_state_file.h"

namespace viewcast::takes {
namespace {

constexpr Duration kPollInterval = 20ms;
// It admits a private and a public status at once.
constexpr uint32_t kStatusBitsPerSecond = 32'000;
// A restarted recorder waits this long for another one, which may know that the stored take has ended.
constexpr Duration kResumeTimeout = kRecorderStatusInterval + 2s;

std::vector<const char*> list_control_track_names() {
  std::vector<const char*> names(kCueTrackNames.begin(), kCueTrackNames.end());
  names.push_back(kStatusTrackName);
  return names;
}

std::filesystem::path create_writable_directory(const std::filesystem::path& directory) {
  try {
    create_synced_directories(directory);
    check_system_call(access((directory / ".").c_str(), W_OK), "access");
    return directory;
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: {}", directory.string(), error.code().message()));
  }
}

// The result keeps the age of process_time, which to_api_time shortens by a suspension of the machine.
TimePoint convert_to_api_time(TimePoint process_time) {
  return TimePoint(read_api_clock()) - (read_process_clock() - process_time);
}

bool is_writing(const PartStatus& status) {
  return status.phase == PartPhase::kJoining || status.phase == PartPhase::kRecording ||
         status.phase == PartPhase::kFinishing;
}

class StudioRecorder {
 public:
  StudioRecorder(const TakeConnection& connection, const std::filesystem::path& directory)
      : settings_{connection.viewer, check_track_credential(connection.track_credential_path, kStatusTrackName),
                  directory},
        subscriber_(create_subscriber(connection.viewer, list_control_track_names())),
        space_(connection.viewer, subscriber_),
        state_file_(create_writable_directory(directory) / (settings_.site_name + ".take-state.json")),
        state_(state_file_.load_state(read_process_clock(), sample_wall_clock().value)),
        publisher_(create_publisher(connection, kStatusBitsPerSecond)),
        subscriber_log_(connection.viewer),
        publisher_log_({connection.viewer.gateway_addresses, connection.track_credential_path}) {
    for (const std::string& name : UnfinishedTakes(directory, settings_.site_name).extract_takes())
      shared_parts_.record_interrupted_take(name);
    if (state_.get_shared_take().take_name || state_.is_overridden())
      resume_time_ = read_process_clock() + kResumeTimeout;
  }

  void poll_cues() {
    subscriber_.wait_for(kPollInterval);
    subscriber_log_.record_state(subscriber_);
    publisher_log_.record_state(publisher_);
    while (const viewcast_track_message* message = subscriber_.poll_message()) merge_message(*message);
    const TimePoint now = read_process_clock();
    check_publisher(now);
    if (now < resume_time_ && !is_only_recorder()) return;
    resume_time_ = kDistantPast;
    state_file_.store_state(state_, now, sample_wall_clock().value);
    follow_take(shared_parts_, state_.get_shared_take(), /*is_private=*/false);
    follow_take(private_parts_, state_.get_private_take(), /*is_private=*/true);
    publish_statuses(now);
  }

 private:
  [[nodiscard]] bool is_own_track(std::string_view track_name) const {
    return make_site_id(track_name.substr(0, track_name.find('/'))) == make_site_id(settings_.site_name);
  }

  void merge_message(const viewcast_track_message& message) {
    if (is_own_track(message.track)) space_.record_own_message(message);
    const std::optional<TakeCue> cue = parse_take_message(message).cue;
    if (!cue) return;
    const TimePoint time = std::min(get_last_message_capture_time(*subscriber_.get_handle()), read_process_clock());
    const Duration time_error(message.capture_time_error_us);
    if (!is_status_track(message.track)) {
      state_.merge_command({message.track, message.epoch, message.sequence}, cue->take_name, time, time_error,
                           is_last_message_private(*subscriber_.get_handle()));
    } else {
      state_.merge_replica(*cue, time, time_error);
      if (is_own_track(message.track)) return;
      if (cue->take_name) {
        state_.record_remote_take(time);
        shared_parts_.record_remote_take(*cue->take_name, convert_to_api_time(time));
      }
    }
    resume_time_ = kDistantPast;
  }

  void check_publisher(TimePoint now) {
    const char* error = publisher_.get_connection_error();
    if (error != nullptr && std::string_view(error) == kReplacedMessage)
      throw std::runtime_error(fmt::format("a newer recorder of {} has replaced this one", settings_.site_name));
    if (error != nullptr) return;
    connection_time_ = std::min(connection_time_, now);
    is_on_air_ = !is_site_off_air(*publisher_.get_handle());
    if (is_on_air_) state_.record_on_air(now);
  }

  bool is_only_recorder() {
    const auto tracks = subscriber_.list_tracks();
    const auto unreachable_site_names = subscriber_.list_unreachable_sites();
    return connection_time_ != kNever && tracks && unreachable_site_names && unreachable_site_names->empty() &&
           std::ranges::none_of(*tracks, [this](const viewcast_track_info& track) {
             return is_status_track(track.track) && !is_own_track(track.track);
           });
  }

  void follow_take(PartSequence& parts, const TakeAssignment& take, bool is_private) {
    parts.follow_take(take.take_name, convert_to_api_time(take.cue_time),
                      {.is_private_take = is_private, .may_have_predecessor = take.cue_time < connection_time_},
                      /*is_private_cue=*/state_.is_overridden());
    if (take.take_name) is_last_part_private_ = is_private;
  }

  // The parts that the own studio is told of: the last one, or an earlier one that it still has to wait for.
  PartSequence& select_studio_parts() {
    PartSequence& last = is_last_part_private_ ? private_parts_ : shared_parts_;
    PartSequence& other = is_last_part_private_ ? shared_parts_ : private_parts_;
    return is_writing(other.get_status()) && !is_writing(last.get_status()) ? other : last;
  }

  void publish_statuses(TimePoint now) {
    PartSequence& studio_parts = select_studio_parts();
    const std::string text = describe_status(studio_parts.get_status());
    if (std::exchange(logged_text_, text) != text) {
      write_log_line("{}", text);
    } else if (now < status_time_) {
      return;
    }
    status_time_ = now + kRecorderStatusInterval;
    const int64_t time_us = publisher_.get_time_us();
    const std::optional<TakeCue> shared_cue = state_.make_replica(read_process_clock());
    const PartStatus shared_status = shared_parts_.update_status();
    const bool has_private_part = &studio_parts == &private_parts_;
    if (has_private_part || state_.is_overridden()) {
      const PartStatus status = has_private_part ? private_parts_.update_status() : shared_status;
      const TakeAssignment take = state_.is_overridden() ? state_.get_private_take() : state_.get_shared_take();
      publish_status({.cue = TakeCue{.take_name = take.take_name}, .status = status, .is_private = true}, time_us);
      if (is_on_air_ && !state_.is_overridden() && status.phase == PartPhase::kFinished && status.problem.empty())
        is_last_part_private_ = false;
    }
    publish_status({.cue = shared_cue, .status = shared_status}, time_us);
  }

  void publish_status(const TakeMessage& message, int64_t time_us) try {
    const std::string text = format_take_message(message);
    const ByteVector payload(text.begin(), text.end());
    if (message.is_private) {
      detail::check_result(publish_private_message(*publisher_.get_handle(), payload, time_us));
    } else {
      publisher_.publish_message(payload.data(), payload.size(), time_us);
    }
  } catch (const Error& error) {
    // The take continues without its status, and the next status replaces this one.
    if (std::exchange(logged_error_, error.what()) != error.what())
      write_log_line("warning: the status was not published: {}", error.what());
  }

  PartRecorder::Settings settings_;
  TrackClient subscriber_;
  SpaceMonitor space_;
  TakeStateFile state_file_;
  TakeState state_;
  TrackClient publisher_;  // It replaces the site's running recorder, so it follows the checks of the arguments.
  ConnectionLog subscriber_log_;
  ConnectionLog publisher_log_;
  // A private take never enters shared_parts_, which is all that the public status reports.
  PartSequence shared_parts_{settings_, space_};
  PartSequence private_parts_{settings_, space_};
  bool is_last_part_private_ = false;
  bool is_on_air_ = false;
  TimePoint connection_time_ = kNever;  // Since then, no other process has been the site's recorder.
  TimePoint resume_time_ = kDistantPast;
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
