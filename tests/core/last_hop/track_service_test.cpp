#include <gtest/gtest.h>

#include "core/last_hop/show.h"
#include "core/wire/codec.h"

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

void append_data_request(ByteVector& message, const DataRequest& request) {
  append_topic_record(message, RecordType::kState, Topic::kDataRequest, encode_message(request));
}

TEST(LastHopTracks, ListenersThatLeaveInAnyOrderCostTheOthersNothing) {
  Show show({.cameras = {{}}, .audio_track_count = 3});
  for (int index = 0; index < 6; ++index) show.add_viewer();
  show.run_for(1s);
  ByteVector empty_request;
  append_data_request(empty_request, {});
  const std::set<size_t> leaving_indexes{0, 2, 5};
  for (const size_t index : {0, 5, 2})
    show.last_hop.receive_message(show.get_time(), show.viewers[index]->id, empty_request);
  show.measure(200ms, 1s);
  for (size_t index = 0; index < show.viewers.size(); ++index)
    EXPECT_NEAR(show.viewers[index]->counts.audio_count, leaving_indexes.contains(index) ? 0 : 150, 6) << index;
}

TEST(LastHopTracks, OnlyTheNewestRequestOfAMessageIsApplied) {
  Show show({.cameras = {{}}});
  const PeerId session = show.add_viewer().id;
  show.run_for(1s);
  ByteVector message;
  append_data_request(message, {.tracks = {{kSite, "not a valid name"}}});  // Applying it would end the session.
  append_data_request(message, {.tracks = {{kSite, "voice"}}});
  show.last_hop.receive_message(show.get_time(), session, message);
  show.run_for(200ms);
  EXPECT_EQ(show.demand.data_tracks, (std::map<DataTrackId, int32_t>{{{kSite, "voice"}, 1}}));
}

}  // namespace
}  // namespace viewcast
