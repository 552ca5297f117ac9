#include "tools/osc/osc_packet.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace viewcast::osc {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;

ByteVector make_bytes(std::string_view text) {
  return {text.begin(), text.end()};
}

TEST(OscPacketTest, ReadsTheTimeTagAsUtcAlsoAfter2036) {
  const ByteVector message = encode_message("/go", {1.5, "red"});
  const ByteVector bundle = encode_bundle(message, 1'800'000'000s + 500ms);
  EXPECT_EQ(ByteVector(bundle.begin() + 8, bundle.begin() + 16), make_bytes("\xee\xf4\x50\x80\x80\0\0\0"sv));
  for (const Duration time : {1'800'000'000s + 500ms, 2'200'000'000s + 250ms}) {
    const std::vector<Message> messages = split_packet(encode_bundle(message, time));
    ASSERT_EQ(messages.size(), 1);
    EXPECT_EQ(messages[0].space_time, time);
    EXPECT_EQ(messages[0].bytes, message);
    EXPECT_THAT(messages[0].read_arguments(), ElementsAre(Argument(1.5), Argument("red")));
  }
}

TEST(OscPacketTest, AnImmediateBundleHasNoTimeAndANestedOneIsNotEarlierThanItsParent) {
  const ByteVector bundle = make_bytes("#bundle\0\0\0\0\0\0\0\0\1\0\0\0\4/a\0\0\0\0\0\x08/b\0\0,T\0\0"sv);
  const std::vector<Message> messages = split_packet(bundle);
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(messages[0].space_time, std::nullopt);
  EXPECT_THAT(messages[0].read_arguments(), ElementsAre());
  EXPECT_THAT(messages[1].read_arguments(), ElementsAre(Argument(1.0)));
  EXPECT_EQ(split_packet(encode_bundle(encode_bundle(bundle, 5s), 9s))[1].space_time, 9s);
}

TEST(OscPacketTest, ALongPastTimeTagIsImmediateAndADistantFutureOneIsRefused) {
  constexpr Duration kNow = 1'800'000'000s;
  constexpr Duration kYear1900 = -2'208'988'800s;
  const ByteVector message = encode_message("/go", {});
  // An uptime, the seconds since 1970, and a clock that was never set.
  for (const Duration time : {kYear1900 + 1234s, kYear1900 + kNow, Duration(1000s), kNow - 25h}) {
    const ByteVector bundle = encode_bundle(message, time);
    EXPECT_EQ(split_packet(bundle, kNow).at(0).space_time, std::nullopt);
    EXPECT_EQ(split_packet(encode_bundle(bundle, kNow + 1s), kNow).at(0).space_time, kNow + 1s);
  }
  EXPECT_EQ(split_packet(encode_bundle(message, kNow - 1min), kNow).at(0).space_time, kNow - 1min);
  EXPECT_THROW(split_packet(encode_bundle(message, kNow + 25h), kNow), InputError);
  constexpr Duration kWrapTime = kYear1900 + 4'294'967'296s;
  EXPECT_EQ(split_packet(encode_bundle(message, kWrapTime + 1h), kWrapTime - 1h).at(0).space_time, kWrapTime + 1h);
}

TEST(OscPacketTest, ShiftsEveryTimeTagAndLeavesOtherPacketsUnchanged) {
  const ByteVector message = encode_message("/go", {1.5});
  const auto encode_nested_bundle = [&](Duration time) {
    return encode_bundle(encode_bundle(message, time + 2500ms), time + 1s);
  };
  const Duration old_time = 1'800'000'000s;
  const Duration new_time = old_time + 1000h;
  EXPECT_EQ(shift_time_tags(encode_nested_bundle(old_time), old_time, new_time), encode_nested_bundle(new_time));
  ByteVector truncated_bundle = encode_nested_bundle(old_time);
  truncated_bundle.resize(truncated_bundle.size() - 4);
  for (const ByteVector& packet : {message, truncated_bundle, encode_bundle(message, 100s), make_bytes("{}")})
    EXPECT_EQ(shift_time_tags(packet, old_time, new_time), packet);
}

TEST(OscPacketTest, CarriesColoursAndArraysUnread) {
  for (const std::string_view text : {"/a\0\0,r\0\0\1\2\3\4"sv, "/a\0\0,[i]\0\0\0\0\0\0\0\1"sv}) {
    const std::vector<Message> messages = split_packet(make_bytes(text));
    EXPECT_EQ(messages.at(0).bytes, make_bytes(text));
    EXPECT_THROW(static_cast<void>(messages[0].read_arguments()), InputError);
  }
}

TEST(OscPacketTest, RefusesMalformedPackets) {
  for (const std::string_view text :
       {""sv, "go\0\0"sv, "/go"sv, "/abc"sv, "/a\0\0,i\0\0"sv, "/a\0\0,b\0\0"sv, "/a\0\0,s\0\0abcd"sv,
        "/a\0\0,b\0\0\xff\xff\xff\xfc"sv, "/a,r"sv, "#bundle\0\0\0\0\0\0\0\0\1\0\0\0\x08/a\0\0"sv}) {
    EXPECT_THROW(split_packet(make_bytes(text)), InputError) << testing::PrintToString(text);
  }
  ByteVector packet = encode_message("/a", {});
  for (int depth = 0; depth < kMaxBundleDepth; ++depth) packet = encode_bundle(packet, 1s);
  EXPECT_NO_THROW(split_packet(packet));
  EXPECT_THROW(split_packet(encode_bundle(packet, 1s)), InputError);
}

}  // namespace
}  // namespace viewcast::osc
