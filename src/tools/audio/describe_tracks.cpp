#include <fmt/core.h>

#include <thread>

#include "tools/audio/audio_commands.h"
#include "tools/stream_io/stream_commands.h"
#include "tools/stream_io/track_calls.h"

namespace viewcast::audio {
namespace {

constexpr Duration kListTimeout = 5s;
constexpr Duration kPollInterval = 5ms;

}  // namespace

std::string describe_tracks(const ConnectionOptions& connection) {
  auto client = create_client<TrackClient>(connection, viewcast_track_client_options{});
  set_subscriptions(client, {});
  const int64_t end_time_us = client.get_time_us() + kListTimeout.count();
  auto tracks = client.list_tracks();
  for (; !tracks; tracks = client.list_tracks()) {
    const char* error = client.get_connection_error();
    if (client.get_time_us() > end_time_us)
      throw std::runtime_error(error != nullptr ? error : "the gateway lists no tracks");
    std::this_thread::sleep_for(kPollInterval);
  }
  std::string text;
  for (const viewcast_track_info& track : *tracks) {
    text += fmt::format("{}: {}, format \"{}\", {} bit/s, {} messages/s, route {:.0f} ms\n", track.track,
                        viewcast_get_track_state_name(track.state), track.format, track.bits_per_second,
                        track.messages_per_second, to_milliseconds(Duration(track.route_delay_us)));
  }
  const std::optional<SpaceClock> clock = client.get_space_clock();
  if (!clock) return text + "clock of the space: the gateway has no time reference\n";
  return text + fmt::format("clock of the space: {:.3f} s since 1970, within {:.1f} ms\n",
                            to_seconds(Duration(client.get_time_us() + clock->offset_us)),
                            to_milliseconds(Duration(clock->error_us)));
}

}  // namespace viewcast::audio
