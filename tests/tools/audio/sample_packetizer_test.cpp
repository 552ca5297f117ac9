#include "tools/audio/sample_packetizer.h"

#include <gmock/gmock.h>

namespace viewcast::audio {
namespace {

constexpr size_t kBytesPerMillisecond = 96;

TEST(SamplePacketizerTest, APacketCoversTheTimesOfAllItsBlocksAndOfTheLookahead) {
  SamplePacketizer packetizer(1, 20ms, 5ms);
  packetizer.append_block(ByteVector(18 * kBytesPerMillisecond), {100ms, 100ms});
  EXPECT_FALSE(packetizer.take_packet());
  packetizer.append_block(ByteVector(42 * kBytesPerMillisecond), {148ms, 148ms});
  EXPECT_EQ(packetizer.take_packet().value().capture_interval, (TimeInterval{95ms, 125ms}));
  EXPECT_EQ(packetizer.take_packet().value().capture_interval, (TimeInterval{115ms, 145ms}));
  EXPECT_EQ(packetizer.take_packet().value().capture_interval, (TimeInterval{165ms, 165ms}));
}

TEST(SamplePacketizerTest, NoWholeSampleFromBeforeAPauseIsInAPacketAfterIt) {
  for (const size_t partial_size : {0, 1}) {
    SamplePacketizer packetizer(1, 20ms, 5ms);
    packetizer.append_block(ByteVector((10 * kBytesPerMillisecond) + partial_size, 1), {100ms, 110ms});
    packetizer.append_block(ByteVector(20 * kBytesPerMillisecond, 2), {2000ms, 2010ms});
    const SamplePacket first = packetizer.take_packet().value();
    EXPECT_EQ(first.capture_interval, (TimeInterval{95ms, 105ms}));
    EXPECT_EQ(std::ranges::count(first.samples, 0x0101), 480);
    EXPECT_EQ(std::ranges::count(first.samples, 0), 480);
    const SamplePacket second = packetizer.take_packet().value();
    EXPECT_EQ(second.capture_interval, (TimeInterval{1995ms, 2005ms}));
    EXPECT_EQ(std::ranges::count(second.samples, 0x0202), 960 - partial_size);
    EXPECT_TRUE(second.follows_pause);
  }
}

TEST(SamplePacketizerTest, TheSamplesBeforeAPauseLeaveWithoutTheNextBlock) {
  SamplePacketizer packetizer(1, 20ms, 5ms);
  packetizer.append_block(ByteVector(10 * kBytesPerMillisecond, 1), {100ms, 100ms});
  EXPECT_EQ(packetizer.get_pause_timeout(), 50ms);
  packetizer.start_pause();
  EXPECT_EQ(std::ranges::count(packetizer.take_packet().value().samples, 0x0101), 480);
  EXPECT_EQ(packetizer.get_pause_timeout(), std::nullopt);
  packetizer.append_block(ByteVector(30 * kBytesPerMillisecond, 2), {170ms, 170ms});
  const SamplePacket packet = packetizer.take_packet().value();
  EXPECT_EQ(packet.capture_interval, (TimeInterval{165ms, 165ms}));
  EXPECT_TRUE(packet.follows_pause);
  EXPECT_EQ(packetizer.get_pause_timeout(), 70ms);
}

TEST(SamplePacketizerTest, ALateBlockLosesNoSampleAndLengthensThePauseTimeout) {
  SamplePacketizer packetizer(1, 20ms, 5ms);
  packetizer.append_block(ByteVector(10 * kBytesPerMillisecond, 1), {100ms, 100ms});
  packetizer.start_pause();
  EXPECT_TRUE(packetizer.take_packet());
  packetizer.append_block(ByteVector(30 * kBytesPerMillisecond, 2), {110ms, 110ms});
  const SamplePacket packet = packetizer.take_packet().value();
  EXPECT_EQ(packet.capture_interval, (TimeInterval{105ms, 105ms}));
  EXPECT_EQ(std::ranges::count(packet.samples, 0x0202), 960);
  EXPECT_EQ(packetizer.get_pause_timeout(), 110ms);
}

}  // namespace
}  // namespace viewcast::audio
