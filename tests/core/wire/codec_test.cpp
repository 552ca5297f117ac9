#include "core/wire/codec.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/wire/view_messages.h"

namespace viewcast {
namespace {

enum class Colour : uint8_t { kRed };

struct Entry {
  TrackId track;
  Colour colour = Colour::kRed;

  bool operator==(const Entry&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.track, self.colour); }
};

struct LaterEntry : Entry {
  std::string note = "default";

  static auto tie_fields(auto& self) { return std::tie(self.track, self.colour, self.note); }
};

template <bool kCompact, typename... Fields>
struct Message {
  static constexpr bool kIsCompact = kCompact;
  std::tuple<Fields...> fields;

  static auto tie_fields(auto& self) {
    return std::apply([](auto&... values) { return std::tie(values...); }, self.fields);
  }
};

template <typename IsCompact>
class CodecTest : public testing::Test {};
using Encodings = testing::Types<std::true_type, std::false_type>;
TYPED_TEST_SUITE(CodecTest, Encodings);

template <typename IsCompact, typename... Fields>
ByteVector encode_fields(const Fields&... fields) {
  return encode_message(Message<IsCompact::value, Fields...>{{fields...}});
}

template <typename IsCompact, typename... Fields>
std::optional<std::tuple<Fields...>> decode_fields(ByteSpan bytes) {
  const auto message = decode_message<Message<IsCompact::value, Fields...>>(bytes);
  return message ? std::optional(message->fields) : std::nullopt;
}

template <typename IsCompact, typename... Fields>
bool survives_round_trip(const Fields&... fields) {
  return decode_fields<IsCompact, Fields...>(encode_fields<IsCompact>(fields...)) == std::tuple(fields...);
}

constexpr Entry kEntry{.track = {SiteId{7}, 300, 2}, .colour = Colour{200}};

TYPED_TEST(CodecTest, RoundTripsEveryType) {
  EXPECT_TRUE(survives_round_trip<TypeParam>(UINT64_MAX, int16_t{-3}, true, 0.25F, TimePoint(-5s), Duration(7),
                                             BitRate::from_mbps(16), kNever));
  EXPECT_TRUE(survives_round_trip<TypeParam>(std::vector<Entry>(200, kEntry), std::optional<Entry>(),
                                             std::optional(kEntry), std::optional(0U)));
  EXPECT_TRUE(survives_round_trip<TypeParam>(std::vector<std::string>{"", "nyc"}, ByteVector{0, 255},
                                             std::vector<Duration>{1us, -1s},
                                             std::vector<std::array<float, 2>>{{1, 2}, {3, 4}}));
}

TYPED_TEST(CodecTest, SkipsFieldsThatALaterVersionAppendedAtAnyDepth) {
  const std::vector<LaterEntry> entries(2, {kEntry, std::string(200, 'x')});
  EXPECT_EQ((decode_fields<TypeParam, std::vector<Entry>, int>(encode_fields<TypeParam>(entries, 5, kEntry))),
            std::tuple(std::vector(2, kEntry), 5));
}

TYPED_TEST(CodecTest, LeavesFieldsThatAnEarlierVersionLacksAtTheirDefaults) {
  const auto [entries, number, appended] = decode_fields<TypeParam, std::vector<LaterEntry>, int, LaterEntry>(
                                               encode_fields<TypeParam>(std::vector(2, kEntry), 5))
                                               .value();
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(entries[1].track, kEntry.track);
  EXPECT_EQ(entries[1].note, "default");
  EXPECT_EQ(number, 5);
  EXPECT_EQ(appended.note, "default");
}

TYPED_TEST(CodecTest, RejectsATruncatedField) {
  const ByteVector bytes = encode_fields<TypeParam>(std::vector<uint64_t>(3, UINT64_MAX));
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_FALSE((decode_fields<TypeParam, std::vector<uint64_t>>(ByteSpan(bytes).first(size)))) << size;
  }
}

TEST(CodecTest, RejectsEveryTruncationOfAViewRequest) {
  const StreamId stream{SiteId{7}, 300};
  const ByteVector bytes = encode_message(ViewRequest{.view_id = 9,
                                                      .ranking = {stream, stream},
                                                      .retained = {stream},
                                                      .predicted = {{stream, 0.5F}},
                                                      .expected = {{stream, 1}},
                                                      .accepts_partial_frames = true,
                                                      .layer_limits = {1, 2},
                                                      .deadline = 200ms});
  ASSERT_TRUE(decode_message<ViewRequest>(bytes));
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_message<ViewRequest>(ByteSpan(bytes).first(size))) << size;
  }
}

// An earlier version's message ends after any whole field, so exactly those sizes decode.
TEST(CodecTest, RejectsEveryTruncationOfACompactMessageInsideAField) {
  const std::vector entries(2, kEntry);
  const std::string text = "text";
  const ByteVector bytes = encode_fields<std::true_type>(entries, text, UINT64_MAX, kEntry);
  const std::array field_ends{size_t{0}, encode_fields<std::true_type>(entries).size(),
                              encode_fields<std::true_type>(entries, text).size(),
                              encode_fields<std::true_type>(entries, text, UINT64_MAX).size()};
  for (size_t size = 0; size < bytes.size(); ++size) {
    const auto fields =
        decode_fields<std::true_type, std::vector<Entry>, std::string, uint64_t, Entry>(ByteSpan(bytes).first(size));
    EXPECT_EQ(fields.has_value(), std::ranges::count(field_ends, size) == 1) << size;
  }
}

TYPED_TEST(CodecTest, RejectsValuesOutOfRange) {
  EXPECT_FALSE((decode_fields<TypeParam, float>(encode_fields<TypeParam>(NAN))));
  EXPECT_FALSE((decode_fields<TypeParam, Duration>(encode_fields<TypeParam>(Duration::max()))));
  EXPECT_FALSE((decode_fields<TypeParam, std::array<float, 3>>(encode_fields<TypeParam>(std::array<float, 2>{}))));
  EXPECT_FALSE((decode_fields<TypeParam, std::vector<Entry>>(ByteVector{0xFF, 0xFF, 0xFF, 0xFF, 0x0F})));
}

TEST(CompactCodec, RejectsIntegersThatExceedTheirType) {
  EXPECT_FALSE((decode_fields<std::true_type, bool>(ByteVector{2})));
  EXPECT_FALSE((decode_fields<std::true_type, uint16_t>(ByteVector{0x80, 0x80, 0x04})));
}

TEST(TableCodec, RejectsAMessageThatSharedOffsetsWouldInflate) {
  std::vector<std::string> texts(100);
  texts[0].assign(1000, 'x');
  ByteVector bytes = encode_fields<std::false_type>(texts);
  ASSERT_TRUE((decode_fields<std::false_type, std::vector<std::string>>(bytes)));
  std::vector<uint32_t> words(bytes.size() / 4);
  std::memcpy(words.data(), bytes.data(), bytes.size());
  const auto first_offset = std::ranges::find(words, texts.size()) + 1;
  const auto long_text = std::find(first_offset + 100, words.end(), texts[0].size());
  for (auto offset = first_offset; offset < first_offset + 100; ++offset) *offset = 4 * (long_text - offset);
  std::memcpy(bytes.data(), words.data(), bytes.size());
  EXPECT_FALSE((decode_fields<std::false_type, std::vector<std::string>>(bytes)));
}

}  // namespace
}  // namespace viewcast
