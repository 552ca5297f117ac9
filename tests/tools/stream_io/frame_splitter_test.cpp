#include "tools/stream_io/frame_splitter.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const ByteVector kSps = {0x67, 0x42, 0x00, 0x1E, 0x80, 0x11};
const ByteVector kChangedSps = {0x67, 0x42, 0x00, 0x1E, 0x80, 0x22};
const ByteVector kPps = {0x68, 0xCE, 0x11};
const ByteVector kSecondPps = {0x68, 0x4E, 0x11};
const ByteVector kDelimiter = {0x09, 0xF0};
const ByteVector kSei = {0x06, 0x05, 0x80};
const ByteVector kIdrSlice = {0x65, 0x88, 0x00, 0x00, 0x03, 0x01};
const ByteVector kSecondIdrSlice = {0x65, 0x10, 0x33};
const ByteVector kSlice = {0x41, 0x9A, 0x44};

ByteVector join_nal_units(const std::vector<ByteVector>& units, const ByteVector& start_code = {0, 0, 0, 1}) {
  ByteVector stream;
  for (const ByteVector& unit : units) {
    stream.insert(stream.end(), start_code.begin(), start_code.end());
    stream.insert(stream.end(), unit.begin(), unit.end());
  }
  return stream;
}

std::vector<EncodedFrame> split_stream(ByteSpan stream, size_t chunk_size = SIZE_MAX,
                                       decltype(create_h264_splitter)* create_splitter = create_h264_splitter) {
  std::vector<EncodedFrame> frames;
  const auto splitter = create_splitter([&](EncodedFrame frame) { frames.push_back(std::move(frame)); });
  for (; !stream.empty(); stream = stream.subspan(std::min(chunk_size, stream.size()))) {
    splitter->append_bytes(stream.first(std::min(chunk_size, stream.size())));
  }
  splitter->finish_stream();
  return frames;
}

void expect_errors(decltype(create_h264_splitter)* create_splitter,
                   const std::vector<std::pair<ByteVector, const char*>>& streams_and_messages) {
  for (const auto& entry : streams_and_messages) {
    EXPECT_THAT([&] { split_stream(entry.first, 65'536, create_splitter); },
                ThrowsMessage<InputError>(HasSubstr(entry.second)));
  }
}

TEST(H264SplitterTest, GroupsSlicesIntoAccessUnitsForAnyChunkSizeAndStartCode) {
  const std::vector<ByteVector> units = {kSps, kPps, kSei, kIdrSlice, kSecondIdrSlice, kSlice, kSei, kSlice};
  for (const ByteVector& start_code : {ByteVector{0, 0, 1}, ByteVector{0, 0, 0, 0, 0, 1}}) {
    for (size_t chunk_size = 1; chunk_size < 80; ++chunk_size) {
      EXPECT_THAT(split_stream(join_nal_units(units, start_code), chunk_size),
                  ElementsAre(EncodedFrame{join_nal_units({kSps, kPps, kSei, kIdrSlice, kSecondIdrSlice}), true},
                              EncodedFrame{join_nal_units({kSlice}), false},
                              EncodedFrame{join_nal_units({kSei, kSlice}), false}));
    }
  }
}

TEST(H264SplitterTest, PrefixUnitsAndParameterSetsBetweenSlicesDoNotEndThePicture) {
  const ByteVector prefix = {0x6E, 0x80, 0x80, 0x07};
  const ByteVector second_slice = {0x41, 0x10, 0x33};
  const ByteVector first =
      join_nal_units({kSps, kPps, prefix, kIdrSlice, prefix, kSecondIdrSlice, prefix, kSecondIdrSlice});
  const ByteVector second = join_nal_units({prefix, kSlice, kSecondPps, prefix, second_slice});
  for (const size_t chunk_size : {1, 1000}) {
    EXPECT_THAT(split_stream(join_nal_units({first, second}, {}), chunk_size),
                ElementsAre(EncodedFrame{first, true},
                            EncodedFrame{join_nal_units({kSecondPps, prefix, kSlice, prefix, second_slice})}));
  }
}

TEST(H264SplitterTest, RepeatsTheLatestParameterSetsAfterTheDelimiterOfEachKeyframe) {
  const auto frames = split_stream(
      join_nal_units({kSps, kPps, kIdrSlice, kSecondPps, kSlice, kDelimiter, kIdrSlice, kChangedSps, kIdrSlice}));
  ASSERT_EQ(frames.size(), 4U);
  EXPECT_EQ(frames[1].payload, join_nal_units({kSecondPps, kSlice}));
  EXPECT_EQ(frames[2].payload, join_nal_units({kDelimiter, kSps, kPps, kSecondPps, kIdrSlice}));
  EXPECT_EQ(frames[3].payload, join_nal_units({kChangedSps, kPps, kSecondPps, kIdrSlice}));
}

TEST(H264SplitterTest, DropsPicturesBeforeTheFirstDecodableKeyframe) {
  EXPECT_THAT(split_stream(join_nal_units({kSlice, kIdrSlice, kSps, kPps, kSlice, kIdrSlice})),
              ElementsAre(EncodedFrame{join_nal_units({kSps, kPps, kIdrSlice}), true}));
}

TEST(H264SplitterTest, AStreamJoinedAtAnyByteStartsAtItsNextKeyframe) {
  const ByteVector last_frame = join_nal_units({kChangedSps, kPps, kIdrSlice});
  const ByteVector stream = join_nal_units({kSps, kPps, kIdrSlice, kSlice, kChangedSps, kPps, kIdrSlice});
  for (size_t offset = 2; offset <= stream.size() - last_frame.size(); ++offset) {
    EXPECT_THAT(split_stream(ByteSpan(stream).subspan(offset), 5), ElementsAre(EncodedFrame{last_frame, true}));
  }
}

TEST(H264SplitterTest, EmitsAFrameAsSoonAsTheNextOneBegins) {
  int frame_count = 0;
  const auto splitter = create_h264_splitter([&](const EncodedFrame&) { ++frame_count; });
  splitter->append_bytes(join_nal_units({kSps, kPps, kIdrSlice}));
  EXPECT_EQ(frame_count, 0);
  splitter->append_bytes(join_nal_units({{0x41, 0x9A}}));
  EXPECT_EQ(frame_count, 1);
}

TEST(H264SplitterTest, NamesTheCauseOfBadInput) {
  expect_errors(create_h264_splitter, {{{0, 0, 0, 0x20, 'f', 't', 'y', 'p'}, "convert a container"},
                                       {join_nal_units({{0x40, 0x01, 0x0C}}), "0x40 is not H.264"},
                                       {join_nal_units({{0x67, 0x42}}), "SPS of 2 bytes"},
                                       {{}, "no IDR picture"},
                                       {join_nal_units({ByteVector(9 << 20, 0x65)}), "exceeds the limit"}});
}

ByteVector make_flv_stream(const std::vector<ByteVector>& video_tags) {
  ByteVector stream = {'F', 'L', 'V', 1, 1, 0, 0, 0, 9};
  for (const ByteVector& body : video_tags) {
    stream.insert(stream.end(), {0, 0, 0, 0, 9, 0, 0, static_cast<uint8_t>(body.size()), 0, 0, 0, 0, 0, 0, 0});
    stream.insert(stream.end(), body.begin(), body.end());
  }
  return stream;
}

const ByteVector kConfigurationTag = {0x17, 0,    0, 0,    0,    1,    0x42, 0, 0x1E, 0xFD, 0xE1, 0,   6,
                                      0x67, 0x42, 0, 0x1E, 0x80, 0x11, 1,    0, 3,    0x68, 0xCE, 0x11};
const ByteVector kKeyframeTag = {0x17, 1, 0, 0, 0, 0, 2, 0x65, 0x88, 0, 3, 0x65, 0x10, 0x33};

TEST(FlvSplitterTest, EmitsAFrameWithItsLastByte) {
  const ByteVector stream = make_flv_stream({kConfigurationTag, kKeyframeTag});
  std::vector<EncodedFrame> frames;
  const auto splitter = create_flv_splitter([&](EncodedFrame frame) { frames.push_back(std::move(frame)); });
  for (const uint8_t& byte : stream) {
    EXPECT_TRUE(frames.empty());
    splitter->append_bytes({&byte, 1});
  }
  EXPECT_THAT(frames,
              ElementsAre(EncodedFrame{join_nal_units({kSps, kPps, {0x65, 0x88}, kSecondIdrSlice}), true, 0ms}));
}

TEST(FlvSplitterTest, DerivesTheAudioDelayFromTheCodecAndSampleRate) {
  const std::vector<std::pair<ByteVector, Duration>> cases = {{{0xAF, 0, 0x12, 0x10}, 23'219us},     // AAC, 44.1 kHz
                                                              {{0xAF, 0, 0x11, 0x90}, 21'333us},     // AAC, 48 kHz
                                                              {{0x2F, 0xFF, 0xFB, 0x90}, 25'056us},  // MP3
                                                              {{0x3F, 0, 0, 0}, 0us}};               // PCM
  for (const auto& [audio_tag, expected_delay] : cases) {
    ByteVector stream = make_flv_stream({audio_tag, kConfigurationTag, kKeyframeTag});
    stream.at(13) = 8;  // The type of the first tag.
    EXPECT_EQ(split_stream(stream, 1, create_flv_splitter).at(0).audio_delay, expected_delay);
  }
}

TEST(FlvSplitterTest, ResumesAtTheHeaderOfAnEncoderThatExitedOrWasKilledWithinATag) {
  const ByteVector second_run = make_flv_stream({kConfigurationTag, kKeyframeTag});
  const ByteVector first_run = make_flv_stream({kConfigurationTag, kKeyframeTag, ByteVector(200, 0x27)});
  for (const size_t extra_size : {0, 4, 15, 100}) {
    ByteVector stream(first_run.data(), first_run.data() + second_run.size() + extra_size);
    stream.insert(stream.end(), second_run.begin(), second_run.end());
    for (const size_t chunk_size : {1, 7, 1000}) {
      const auto frames = split_stream(stream, chunk_size, create_flv_splitter);
      ASSERT_EQ(frames.size(), 2U) << extra_size;
      EXPECT_EQ(frames[1].payload, join_nal_units({kDelimiter, kSps, kPps, {0x65, 0x88}, kSecondIdrSlice}));
    }
  }
}

TEST(FlvSplitterTest, NeverCompletesACutTagWithTheNextFileHeader) {
  const ByteVector run = make_flv_stream({kConfigurationTag, kKeyframeTag});
  for (size_t missing_size = 1; missing_size < 28; ++missing_size) {
    ByteVector stream(run.data(), run.data() + run.size() - missing_size);
    stream.insert(stream.end(), run.begin(), run.end());
    for (const size_t chunk_size : {1, 7, 1000}) {
      EXPECT_EQ(split_stream(stream, chunk_size, create_flv_splitter), split_stream(run, 1, create_flv_splitter));
    }
  }
}

TEST(FlvSplitterTest, EmitsAFrameThatEndsLikeTheStartOfAFileHeader) {
  ByteVector tag = kKeyframeTag;
  tag.back() = 'F';
  EXPECT_EQ(split_stream(make_flv_stream({kConfigurationTag, tag, tag}), 1, create_flv_splitter).size(), 2);
}

TEST(FlvSplitterTest, IgnoresAnEmptySequenceHeader) {
  const ByteVector stream = make_flv_stream({{0x17, 0, 0, 0, 0}, kConfigurationTag, kKeyframeTag});
  EXPECT_EQ(split_stream(stream, 1, create_flv_splitter).size(), 1);
}

TEST(FlvSplitterTest, RejectsAnUnknownTagWithoutWaitingForItsBody) {
  ByteVector stream = make_flv_stream({kConfigurationTag});
  stream.insert(stream.end(), 20, 'x');
  EXPECT_THAT([&] { create_flv_splitter({})->append_bytes(stream); },
              ThrowsMessage<InputError>(HasSubstr("FLV tag type = 120")));
}

TEST(FlvSplitterTest, NamesTheCauseOfBadInput) {
  expect_errors(create_flv_splitter,
                {{join_nal_units({kSps}), "header of FLV"},
                 {make_flv_stream({{0x12, 0}}), "0x12 is not H.264"},
                 {make_flv_stream({{0x17, 1, 0, 0, 0, 0, 0, 0, 9, 0x65}}), "1 bytes left for a field of 9"}});
}

TEST(FramedSplitterTest, ReadsSizesAndKeyframeFlagsForAnyChunkSize) {
  const ByteVector stream = {2, 0, 0, 0, 1, 1, 0, 0, 'h', 'i', 0, 0, 0, 0, 1, 0, 0, 0};
  for (size_t chunk_size = 1; chunk_size <= stream.size(); ++chunk_size) {
    EXPECT_THAT(split_stream(stream, chunk_size, create_framed_splitter),
                ElementsAre(EncodedFrame{{'h', 'i'}, true}, EncodedFrame{{}, false}));
  }
}

TEST(FramedSplitterTest, NamesTheCauseOfBadInput) {
  expect_errors(create_framed_splitter, {{{2, 0, 0, 0, 1, 1, 0, 0, 'h'}, "ends 9 bytes into frame 0"},
                                         {{0, 0, 0, 0, 7, 1, 0, 0}, "version = 7"},
                                         {{0, 0, 0, 1, 1, 1, 0, 0}, "16777216 bytes"}});
}

TEST(FramedSplitterTest, Version2HasLayersAndACaptureTime) {
  const ByteVector base = {1, 0, 0, 0, 2, 1, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0, 'a'};
  const ByteVector upper = {1, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 'b'};
  for (const size_t chunk_size : {1, 100}) {
    EXPECT_THAT(split_stream(join_nal_units({base, upper}, {}), chunk_size, create_framed_splitter),
                ElementsAre(EncodedFrame{{'a'}, true, {}, TimePoint(257us), {{{'b'}, false}}}));
  }
  expect_errors(create_framed_splitter, {{base, "before the last layer of frame 0"},
                                         {join_nal_units({base, base}, {}), "remaining_layer_count = 1"},
                                         {{0, 0, 0, 0, 2, 1, 4, 0}, "remaining_layer_count = 4"}});
}

}  // namespace
}  // namespace viewcast
