#include <gmock/gmock.h>

#include <utility>

#include "core/forest/forest.h"

namespace viewcast {
namespace {

constexpr Duration kPeriod = 50ms;
constexpr Duration kStep = 10ms;
constexpr BitRate kCapacity = BitRate::from_mbps(100);

struct Site final : ForestListener {
  explicit Site(const char* name) : id(make_site_id(name)), forest({.site = id, .frame_period = kPeriod}, *this) {
    forest.set_site_capacity(kCapacity, kCapacity);
  }

  void send_state(TimePoint /*now*/, SiteId neighbor, Topic topic, ByteSpan value, bool /*is_urgent*/) override {
    messages[neighbor].emplace_back(topic, ByteVector(value.begin(), value.end()));
  }
  void on_child_added(TimePoint /*now*/, TrackId /*track*/, const ChildEdge& /*edge*/,
                      Duration /*max_cached_age*/) override {}
  void on_child_removed(TimePoint /*now*/, TrackId /*track*/, SiteId /*child*/) override {}
  void on_track_state_changed(TimePoint /*now*/, TrackId /*track*/, StreamState state) override {
    refusal_count += is_refusal(state) ? 1 : 0;
  }
  void request_neighbor(TimePoint /*now*/, SiteId /*site*/) override {}

  void exchange_messages(TimePoint now, Site& peer) {
    forest.set_neighbor_path(now, peer.id, {.one_way_delay = kStep, .capacity = kCapacity, .last_receive_time = now});
    for (const auto& [topic, message] : std::exchange(peer.messages[id], {}))
      EXPECT_TRUE(forest.receive_message(now, peer.id, topic, message));
    forest.advance(now);
  }

  SiteId id;
  Forest forest;
  std::map<SiteId, std::vector<std::pair<Topic, ByteVector>>> messages;
  int refusal_count = 0;
};

// A viewer of whole frames watches a camera of another site that declares two layers.
class OmittedLayerTest : public ::testing::Test {
 protected:
  OmittedLayerTest() {
    source_.forest.set_camera_report(now_, 0, {.is_connected = true, .is_publishing = true, .utilities = {0.25F, 1}});
    publish_frames(10, 2);
    receiver_.forest.set_views(now_, {{.streams = {{{source_.id, 0}, 1}}}});
    publish_frames(20, 2);
  }

  // Returns how many of the frames reach the receiver with all of their layers.
  int publish_frames(int frame_count, uint8_t layer_count) {
    int complete_count = 0;
    for (int index = 0; index < frame_count; ++index, ++frame_number_) {
      uint8_t sent_count = 0;
      for (uint8_t layer = 0; layer < layer_count; ++layer) {
        const FrameInfo info{{source_.id, 0, layer}, frame_number_, now_, 1000};
        source_.forest.record_frame(now_, source_.id, info);
        if (source_.forest.get_children(info.track).empty()) continue;
        receiver_.forest.record_frame(now_, source_.id, info);
        ++sent_count;
      }
      complete_count += sent_count == layer_count ? 1 : 0;
      for (const TimePoint end_time = now_ + kPeriod; now_ < end_time; now_ += kStep) {
        source_.exchange_messages(now_, receiver_);
        receiver_.exchange_messages(now_, source_);
      }
    }
    return complete_count;
  }

  [[nodiscard]] size_t get_layer_count() const { return receiver_.forest.get_layers({source_.id, 0}).size(); }

  Site source_{"a"};
  Site receiver_{"b"};
  TimePoint now_{1s};
  uint32_t frame_number_ = 0;
};

TEST_F(OmittedLayerTest, ALayerThatEndsIsWithdrawnWithoutARefusal) {
  EXPECT_EQ(publish_frames(20, 1), 20);
  EXPECT_EQ(get_layer_count(), 1);
  EXPECT_EQ(source_.refusal_count, 0);
  EXPECT_EQ(receiver_.refusal_count, 0);
}

TEST_F(OmittedLayerTest, ASparseLayerStaysGrantedBetweenItsFrames) {
  publish_frames(60, 1);
  publish_frames(1, 2);
  receiver_.refusal_count = 0;
  for (int index = 0; index < 10; ++index) {
    publish_frames(60, 1);
    EXPECT_EQ(get_layer_count(), 2);
    EXPECT_EQ(publish_frames(1, 2), 1);
  }
  EXPECT_EQ(receiver_.refusal_count, 0);
  publish_frames(140, 1);
  EXPECT_EQ(get_layer_count(), 1);
}

}  // namespace
}  // namespace viewcast
