#include <gtest/gtest.h>

#include "core/last_hop/show.h"

namespace viewcast {
namespace {

TEST(LastHopTracks, EndedTracksLeaveRoomForANewOne) {
  Show show({.cameras = {{}}, .audio_track_count = 1});
  show.add_viewer();
  show.run_for(1s);
  const auto send_packet = [&show](const std::string& name) {
    const CaptureStamp stamp{kClockId, show.get_time()};
    const DataPacket packet{.track = {kSite, name}, .packet_number = 1, .sequence = 1, .capture_time = show.get_time()};
    show.send_input(make_shared_packet(packet, stamp));
  };
  for (size_t index = 0; index < kMaxDataTrackCount; ++index) send_packet("a" + std::to_string(index));
  show.run_for(5s);
  ASSERT_EQ(show.demand.data_tracks.size(), kMaxDataTrackCount);

  send_packet("voice");
  show.run_for(200ms);
  EXPECT_TRUE(show.demand.data_tracks.contains({kSite, "voice"}));
}

}  // namespace
}  // namespace viewcast
