// The parts that need no network.
#include <gtest/gtest.h>

#include <numeric>

#include "core/base/random.h"
#include "core/link/control_format.h"
#include "core/link/delta_codec.h"
#include "core/link/erasure_code.h"
#include "core/link/frame_store.h"
#include "core/link/repair_model.h"
#include "core/link/segment_format.h"
#include "core/link/test_node.h"
#include "core/wire/codec.h"

namespace viewcast::link_test {
namespace {

TEST(RangeSetTest, MatchesABitmap) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    RangeSet ranges;
    std::array<int, 80> counts{};
    for (int step = 0; step < 20; ++step) {
      const auto begin = static_cast<uint32_t>(random.draw_index(70));
      const auto end = static_cast<uint32_t>(begin + 1 + random.draw_index(9));
      EXPECT_EQ(ranges.contains_range(begin, end), std::count(&counts[begin], &counts[end], 0) == 0);
      ranges.add_range(begin, end, [&](uint32_t first, uint32_t last) {
        for (; first < last; ++first) EXPECT_EQ(++counts[first], 1);
      });
      EXPECT_EQ(std::count(&counts[begin], &counts[end], 0), 0);
    }
  }
}

TEST(ErasureCodeTest, AnySourceCountOfSymbolsRecoverTheRest) {
  Random random(1);
  for (uint32_t trial = 0; trial < 200; ++trial) {
    const size_t source_count = trial == 0 ? kMaxSourceCount : 1 + random.draw_index(kMaxSourceCount);
    const size_t size = 1 + random.draw_index(200);
    const ByteSpan bytes =
        get_expected_bytes({.frame_number = trial, .size = static_cast<uint32_t>(source_count * size)});
    std::vector<const uint8_t*> sources(source_count);
    for (size_t index = 0; index < source_count; ++index) sources[index] = &bytes[index * size];
    const ByteVector parity = encode_parity(sources, size, kMaxParityCount);

    ByteVector expected;
    std::vector<ParitySymbol> parities;
    const uint32_t first_row = random.draw_index(kMaxParityCount);
    for (size_t index = 0; index < source_count && parities.size() < kMaxParityCount; ++index) {
      if (index > 0 && random.draw_index(1 + (trial % 16)) != 0) continue;
      expected.insert(expected.end(), sources[index], sources[index] + size);
      sources[index] = nullptr;
      const uint32_t row = (first_row + (parities.size() * 5)) % kMaxParityCount;
      parities.push_back({row, &parity[row * size]});
    }
    EXPECT_EQ(recover_sources(sources, parities, size), expected);
  }
}

TEST(RepairModelTest, FailureProbabilityMatchesASimulatedGilbertChannel) {
  Random random(1);
  constexpr int kTrialCount = 200'000;
  std::array<int, 97> histogram{};
  bool is_lost = false;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    int lost_count = 0;
    for (int packet = 0; packet < 96; ++packet) {
      is_lost = random.draw_uniform() < (is_lost ? 0.5 : 0.005 / 0.99);
      lost_count += is_lost ? 1 : 0;
    }
    ++histogram[lost_count];
  }
  for (const uint32_t tolerated_count : {0U, 1U, 4U, 8U}) {
    const double measured =
        std::accumulate(histogram.begin() + tolerated_count + 1, histogram.end(), 0.0) / kTrialCount;
    EXPECT_NEAR(get_failure_probability({0.01, 2}, 96, tolerated_count), measured, 0.15 * measured);
  }
}

TEST(RepairModelTest, ParityGrowsWithLossBurstsAndCost) {
  EXPECT_EQ(choose_parity_count({0, 1}, 87, 8), 0);
  EXPECT_EQ(choose_parity_count({0.0002, 1}, 87, 8), 1);
  EXPECT_EQ(choose_parity_count({0.0002, 1}, 9, 8), 0);
  EXPECT_GT(choose_parity_count({0.01, 2}, 87, 8), choose_parity_count({0.01, 1}, 87, 8));
  EXPECT_GT(choose_parity_count({0.01, 2}, 87, 32), choose_parity_count({0.01, 2}, 87, 8));
  EXPECT_LE(choose_parity_count({0.3, 4}, kMaxSourceCount, 32), kMaxParityCount);
}

TEST(ControlFormatTest, SkipsAChunkOfAnUnknownType) {
  MessageWriter writer;
  writer.write(uint8_t{100});
  writer.write(ExtensionChunk{ByteVector{1, 2, 3}});
  write_chunk(writer, MtuAckChunk{1400});
  MessageReader reader(writer.get_bytes());
  EXPECT_TRUE(std::holds_alternative<ExtensionChunk>(read_chunk(reader).value()));
  EXPECT_EQ(std::get<MtuAckChunk>(read_chunk(reader).value()).plaintext_size, 1400);
}

TEST(SegmentLayoutTest, SkipsTheRouteOfADescription) {
  MessageWriter writer;
  writer.write(SegmentDescription{.frame = {.size = 1}, .length = 1, .route = {1, 2, 3}});
  ByteVector symbol = writer.take_bytes();
  symbol.push_back(42);
  Frame frame({.size = 1}, {}, std::make_shared<uint8_t>());
  SegmentLayout::parse_first_symbol(symbol, 1).value().write_symbol({}, frame, 0, symbol);
  ASSERT_TRUE(frame.is_complete());
  EXPECT_EQ(frame.get_bytes()[0], 42);
}

TEST(SegmentLayoutTest, RejectsADescriptionThatDoesNotMatchItsSymbols) {
  const auto is_accepted = [](const SegmentDescription& description, uint32_t source_count) {
    MessageWriter writer;
    writer.write(description);
    ByteVector symbol = writer.take_bytes();
    symbol.resize(1000);
    return SegmentLayout::parse_first_symbol(symbol, source_count).has_value();
  };
  EXPECT_TRUE(is_accepted({{.size = 2500}, 0, 2500}, 3));
  EXPECT_FALSE(is_accepted({{.size = 2500}, 0, 2500}, 2));
  EXPECT_FALSE(is_accepted({{.size = 2500}, 0, 2500}, 4));
  EXPECT_FALSE(is_accepted({{.size = 2500}, 1, 2500}, 3));
  EXPECT_FALSE(is_accepted({{.size = 2500}, UINT32_MAX - 10, 2500}, 3));
  EXPECT_FALSE(is_accepted({{.size = kMaxFrameSize + 1}, 0, 2500}, 3));
}

TEST(DeltaCodecTest, RejectsTruncatedAndOversizedDeltas) {
  DeltaCodec codec;
  const ByteVector base(100, 1);
  const ByteVector value(kStateFragmentSize, 1);
  const ByteVector delta = codec.encode_delta(base, value).value();
  EXPECT_FALSE(codec.decode_delta(base, ByteSpan(delta).first(delta.size() - 1)));
  EXPECT_FALSE(codec.decode_delta(base, codec.encode_delta(base, ByteVector(kStateFragmentSize + 1, 1)).value()));
  EXPECT_EQ(codec.decode_delta(base, delta), value);
  EXPECT_FALSE(codec.encode_delta(base, get_expected_bytes({.size = 500})));
}

TEST(FrameStoreTest, AFullCacheEvictsTheOldestFrame) {
  const TransportConfig config{.max_cache_bytes = 2500};
  TransportStatistics statistics;
  FrameStore store(config, statistics);
  const auto make_info = [](uint32_t number) { return FrameInfo{{}, number, TimePoint(1ms * number), 1000}; };
  for (const uint32_t number : {2U, 1U, 3U}) store.add_frame(make_info(number), TimePoint(5ms));
  EXPECT_EQ(store.find_entry(make_info(1)), nullptr);
  EXPECT_EQ(store.get_frames({}).size(), 2);
  EXPECT_EQ(statistics.get_drop_count(DropCause::kReceiveCacheFull), 1);
}

TEST(FrameStoreTest, OneStreamsFloodDisplacesOnlyItsOwnFrames) {
  const TransportConfig config;
  TransportStatistics statistics;
  FrameStore store(config, statistics);
  const FrameInfo other{.track = {SiteId{1}, 1}, .size = 10};
  store.add_frame(other, TimePoint(0s));
  for (uint32_t number = 0; number <= FrameStore::kMaxFrameCount; ++number) {
    store.add_frame({.frame_number = number, .capture_time = TimePoint(1ms), .size = 10}, TimePoint(1ms));
  }
  EXPECT_NE(store.find_entry(other), nullptr);
  EXPECT_EQ(store.get_frames({}).size(), FrameStore::kMaxTrackFrameCount);
}

TEST(FrameStoreTest, OneStreamsLargeFramesDisplaceOnlyItsOwnFrames) {
  const TransportConfig config{.max_cache_bytes = 10'000};
  TransportStatistics statistics;
  FrameStore store(config, statistics);
  const FrameInfo other{.track = {SiteId{1}, 1}, .size = 10};
  store.add_frame(other, TimePoint(0s));
  for (uint32_t number = 0; number < 20; ++number) {
    store.add_frame({.frame_number = number, .capture_time = TimePoint(1ms), .size = 1000}, TimePoint(1ms));
  }
  EXPECT_NE(store.find_entry(other), nullptr);
  EXPECT_EQ(store.get_frames({}).size(), 9);
}

TEST(FrameStoreTest, AFrameFromTheFutureExpiresByItsArrivalTime) {
  const TransportConfig config;
  TransportStatistics statistics;
  FrameStore store(config, statistics);
  store.add_frame({.capture_time = TimePoint(1000s), .size = 10}, TimePoint(0s));
  store.evict_frames(TimePoint(301ms));
  EXPECT_EQ(store.get_live_bytes(), 0);
  EXPECT_EQ(statistics.get_drop_count(DropCause::kReceiveIncomplete), 1);
}

}  // namespace
}  // namespace viewcast::link_test
