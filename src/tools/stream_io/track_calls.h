// Calls of a TrackClient, with the errors that commands need.
#pragma once

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/base/units.h"
#include "sdk/client/track_inspection.h"
#include "viewcast/tracks.hpp"

namespace viewcast {

// A new track's route reaches the farthest site, and its subscription returns, within this time.
inline constexpr Duration kTrackJoinTime = 700ms;

// Throws InputError for a malformed pattern, or a credential that is not a viewer's.
inline void set_subscriptions(TrackClient& client, const std::vector<std::string>& patterns) {
  try {
    client.set_subscriptions(patterns);
  } catch (const Error& error) {
    throw InputError(error.what());
  }
}

inline void set_reliable_subscriptions(TrackClient& client, const std::vector<std::string>& patterns) {
  try {
    client.set_reliable_subscriptions(patterns);
  } catch (const Error& error) {
    throw InputError(error.what());
  }
}

inline ByteSpan get_payload(const viewcast_track_message& message) {
  return {static_cast<const uint8_t*>(message.payload), message.payload_size};
}

inline std::string describe_gap(const viewcast_track_message& gap) {
  return std::to_string(gap.gap_message_count) + (gap.gap == VIEWCAST_TRACK_GAP_LOST
                                                      ? " cues were lost"
                                                      : " cues were withheld, because their site was off the air");
}

// Returns false for VIEWCAST_ERROR_LIMIT, whose message viewcast_get_last_error has. With is_private, the message stays
// inside the studio.
inline bool publish_or_drop_message(TrackClient& client, ByteSpan payload, int64_t capture_time_us,
                                    int64_t capture_time_error_us = 0, bool is_private = false) {
  const viewcast_result result =
      is_private ? publish_private_message(*client.get_handle(), payload, capture_time_us, capture_time_error_us)
                 : viewcast_track_client_publish_message_with_error(client.get_handle(), payload.data(), payload.size(),
                                                                    capture_time_us, capture_time_error_us);
  return result != VIEWCAST_ERROR_LIMIT && detail::check_result(result);
}

}  // namespace viewcast
