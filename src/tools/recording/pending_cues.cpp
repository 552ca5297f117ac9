#include "tools/recording/pending_cues.h"

#include "core/base/error.h"
#include "tools/osc/osc_packet.h"
#include "tools/recording/presentation_time.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::recording {
namespace {

// After a cue's time. It exceeds how far a recording can be backdated.
constexpr Duration kRetentionTime = 5s;

}  // namespace

void update_pending_cues(const viewcast_track_message& message, bool is_private, Duration space_offset,
                         PendingCues& cues) try {
  if (message.gap != VIEWCAST_TRACK_GAP_NONE || message.format != kOscFormat) return;
  const Duration space_time = Duration(message.capture_time_us) + space_offset;
  cues.erase(cues.begin(), cues.lower_bound(space_time - kRetentionTime));
  for (const osc::Message& cue : osc::split_packet(get_payload(message), space_time)) {
    if (!cue.space_time || *cue.space_time <= space_time || cue.get_address().starts_with(osc::kReservedPrefix))
      continue;
    if (cues.size() == kMaxPendingCueCount) {
      if (cues.begin()->first > space_time) return;
      cues.erase(cues.begin());
    }
    cues.emplace(*cue.space_time,
                 PendingCue{.track_name = message.track,
                            .track = {message.format, message.bits_per_second, message.messages_per_second},
                            .epoch = message.epoch,
                            .sequence = message.sequence,
                            .capture_time = TimePoint(Duration(message.capture_time_us)),
                            .bundle = osc::encode_bundle(cue.bytes, *cue.space_time),
                            .is_private = is_private});
  }
} catch (const InputError&) {
  return;  // No bridge sends any cue of that packet.
}

}  // namespace viewcast::recording
