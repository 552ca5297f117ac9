#include "tools/recording/presentation_time.h"

#include "core/base/error.h"
#include "tools/osc/osc_packet.h"

namespace viewcast::recording {

bool has_presentation_lead(std::string_view format) {
  return format == audio::kMusicFormat || format == kOscFormat;
}

Duration read_presentation_time(std::string_view format, ByteSpan payload, Duration capture_time) try {
  if (format == audio::kMusicFormat)
    return capture_time + audio::parse_music_message(payload).value_or(audio::MusicMessage()).lead;
  Duration time = capture_time;
  if (format == kOscFormat) {
    for (const osc::Message& message : osc::split_packet(payload))
      time = std::max(time, message.space_time.value_or(capture_time));
  }
  return time;
} catch (const InputError&) {
  return capture_time;
}

}  // namespace viewcast::recording
