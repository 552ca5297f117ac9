// What the project's own tools need to know of a track client, beyond the C API.
#pragma once

#include <cstdint>
#include <string_view>

#include "viewcast/tracks.h"

namespace viewcast {

// As TrackPublisher::count_unacknowledged_messages. A gateway acknowledges a message within about 100 ms.
uint64_t count_unacknowledged_messages(viewcast_track_client& client);
// Whether a publisher knows that its site is off the air.
bool is_site_off_air(viewcast_track_client& client);
// Whether the message that was polled last, of a reliable subscription, was published off the air.
bool is_last_message_private(viewcast_track_client& client);
// DataTrackDescriptor::is_closed of "SITE/NAME", as of the last call of viewcast_track_client_list_tracks.
bool is_listed_track_closed(viewcast_track_client& client, std::string_view track_name);

}  // namespace viewcast
