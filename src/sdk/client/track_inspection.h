// What the project's own tools need to know of a track client, beyond the C API.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"
#include "core/wire/data_messages.h"
#include "sdk/client/input_privacy.h"
#include "viewcast/tracks.h"

namespace viewcast {

// As TrackPublisher::count_unacknowledged_messages. A gateway acknowledges a message within about 100 ms.
uint64_t count_unacknowledged_messages(viewcast_track_client& client);
// As TrackPublisher::count_undelivered_messages.
uint64_t count_undelivered_messages(viewcast_track_client& client);
// Whether a publisher knows that its site is off the air.
bool is_site_off_air(viewcast_track_client& client);
// As AirFollower::poll_input_privacy, with input_time on the clock of the C API.
InputPrivacy poll_input_privacy(viewcast_track_client& client, Duration input_time,
                                std::optional<uint16_t> camera_index = std::nullopt);
// Whether the message that was polled last, of a reliable subscription, was published off the air.
bool is_last_message_private(viewcast_track_client& client);
// Its capture time on the process clock, which unlike that of the C API counts a suspension of the machine.
TimePoint get_last_message_capture_time(viewcast_track_client& client);
// As viewcast_track_client_publish_message_with_error, for data that derives from private data. Only subscribers inside
// the studio get the message, whether or not the site is on the air.
viewcast_result publish_private_message(viewcast_track_client& client, ByteSpan payload, int64_t capture_time_us,
                                        int64_t capture_time_error_us = 0);
// As viewcast_track_client_set_reliable_subscriptions, but a new pattern starts `backlog` before the present.
viewcast_result set_backdated_subscriptions(viewcast_track_client& client, std::span<const char* const> tracks,
                                            Duration backlog);
// DataTrackDescriptor::is_closed of "SITE/NAME", as of the last call of viewcast_track_client_list_tracks.
bool is_listed_track_closed(viewcast_track_client& client, std::string_view track_name);
// DataCatalog::silent_site_names.
std::vector<std::string> list_silent_sites(viewcast_track_client& client);
// DataCatalog::absent_sites.
std::vector<AbsentSite> list_absent_sites(viewcast_track_client& client);

}  // namespace viewcast
