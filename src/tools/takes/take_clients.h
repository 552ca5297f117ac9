// The track clients with which recorders and commands exchange the messages of take_cue.h.
#pragma once

#include <set>
#include <span>

#include "tools/takes/take_commands.h"
#include "tools/takes/take_cue.h"
#include "viewcast/tracks.hpp"

namespace viewcast::takes {

// A recorder publishes its status at this interval, and at each change of its phase.
inline constexpr Duration kRecorderStatusInterval = 1s;

// These three throw InputError. Returns the credential's site.
std::string check_track_credential(const std::string& credential_path, std::string_view track_name);
TrackClient create_publisher(const TakeConnection& connection, uint32_t bits_per_second = 16'000);
// Subscribes reliably to the tracks of these names at every site.
TrackClient create_subscriber(const ConnectionOptions& viewer, std::span<const char* const> track_names);

// From the declaration of a new track until the nearest recorder among `tracks` has subscribed to it: a round trip,
// and half as much as a margin. It is 0 if the own site has a recorder.
Duration compute_subscription_delay(std::span<const viewcast_track_info> tracks);
// Whether "SITE/NAME" is a recorder's track.
bool is_status_track(std::string_view track_name);
TakeMessage parse_take_message(const viewcast_track_message& message);

// Selects one status of each pair that a recorder sends to its own studio: the private one.
class StatusFilter {
 public:
  // Call it for each message of a reliable subscription.
  bool accept_status(const viewcast_track_message& track_message, const TakeMessage& message);

 private:
  std::set<std::string> private_track_names_;  // Whose last message was a private status.
};

// Such as "recording 20270110-012033: 10 cameras and 1 track; gaps in nyc/3".
std::string describe_status(const PartStatus& status);

}  // namespace viewcast::takes
