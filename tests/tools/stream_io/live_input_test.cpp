#include <gmock/gmock.h>

#include <fstream>

#include "core/base/error.h"
#include "core/base/random.h"
#include "support/temporary_directory.h"
#include "tools/stream_io/capture_time_estimator.h"
#include "tools/stream_io/input_reader.h"
#include "tools/stream_io/preview_pairer.h"

namespace viewcast {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

std::optional<EncodedFrame> pass_frame(PreviewPairer& pairer, size_t layer, EncodedFrame frame,
                                       uint64_t segment_index) {
  pairer.add_frame({}, layer, std::move(frame), segment_index);
  return pairer.take_frame({});
}

TEST(PreviewPairerTest, PairsFramesInOrderWhicheverInputIsAhead) {
  PreviewPairer pairer(true);
  EXPECT_FALSE(pass_frame(pairer, 1, {{'A'}, true}, 0));
  EXPECT_EQ(pass_frame(pairer, 0, {{'a'}, true}, 0),
            (EncodedFrame{.payload = {'a'}, .is_keyframe = true, .upper_layers = {{{'A'}, true}}}));
  EXPECT_FALSE(pass_frame(pairer, 0, {{'b'}, true}, 0));
  EXPECT_EQ(pass_frame(pairer, 1, {{'B'}, false}, 0),
            (EncodedFrame{.payload = {'b'}, .is_keyframe = true, .upper_layers = {{{'B'}, false}}}));
}

TEST(PreviewPairerTest, RealignsAfterAnEncoderWasKilledBetweenItsTwoWrites) {
  PreviewPairer pairer(true);
  EXPECT_FALSE(pass_frame(pairer, 0, {{'z'}, true, 900ms}, 0));
  EXPECT_EQ(pass_frame(pairer, 1, {{'A'}, true, 0ms}, 1), (EncodedFrame{{'z'}, true, 900ms}));
  EXPECT_FALSE(pairer.take_frame({}));
  EXPECT_EQ(pass_frame(pairer, 0, {{'a'}, true, 0ms}, 1), (EncodedFrame{{'a'}, true, 0ms, {}, {{{'A'}, true}}}));
}

TEST(PreviewPairerTest, InputsThatNeverAlignAreAnError) {
  PreviewPairer pairer(true);
  pass_frame(pairer, 0, {}, 1);
  EXPECT_THROW(for (int index = 0; index < 1000; ++index) pass_frame(pairer, 1, {}, 0), InputError);
}

struct Pairing {
  std::string frames;
  std::string first_warning;
};

// Each input has a character for every 67 ms: a space for no frame, and a capital for a key frame. The result has the
// frames that leave in each period, and then a space. An empty layer is "_", or "^" if it is a key frame.
Pairing pair_inputs(const std::array<std::string_view, 2>& inputs) {
  PreviewPairer pairer(true);
  Pairing pairing;
  const auto append_layer = [&](const auto& layer) {
    const char placeholder = layer.is_keyframe ? '^' : '_';
    pairing.frames += layer.payload.empty() ? placeholder : static_cast<char>(layer.payload[0]);
  };
  for (int index = 0; index < std::ssize(inputs[0]); ++index) {
    const TimePoint now(index * 67ms);
    for (const int layer : {1, 0}) {
      const auto letter = static_cast<uint8_t>(inputs.at(layer)[index]);
      if (letter == ' ') continue;
      pairer.add_frame(now, layer, {{letter}, letter < 'a', (index * 67ms) + (layer * 1ms)}, 0);
      while (const auto frame = pairer.take_frame(now)) {
        append_layer(*frame);
        std::ranges::for_each(frame->upper_layers, append_layer);
        if (pairing.first_warning.empty()) pairing.first_warning = pairer.get_warning();
      }
    }
    pairing.frames += ' ';
  }
  return pairing;
}

TEST(PreviewPairerTest, ALowerFrameRateOfOneInputCostsNoFrameOfEither) {
  EXPECT_THAT(pair_inputs({"P  p  p  p", "Mmmmmmmmmm"}),
              FieldsAre("PM   _m_mpm   _m_mpm _m _m pm ", HasSubstr("--preview has a lower frame rate")));
  EXPECT_THAT(pair_inputs({"Ppppppp", "M m m m"}),
              FieldsAre("PM  p_pm  p_pm p_ pm ", HasSubstr("--input has a lower frame rate")));
}

TEST(PreviewPairerTest, AStalledInputLeavesTheOtherAndReturnsWithItsKeyframe) {
  EXPECT_THAT(pair_inputs({"Pp     ppP", "MmmmmMmmmm"}),
              FieldsAre("PM pm    _m_m_m^M _m _m _m Pm ", HasSubstr("--preview has stalled")));
  EXPECT_THAT(pair_inputs({"Ppppppppp", "Mm     mM"}),
              FieldsAre("PM pm    pppp p p pM ", HasSubstr("--input has stalled")));
}

TEST(PreviewPairerTest, PairsAnInputWhoseSoundHasShiftedItsTimestamps) {
  PreviewPairer pairer(true);
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(pass_frame(pairer, 0, {{'p'}, true, index * 67ms}, 0));
    EXPECT_EQ(
        pass_frame(pairer, 1,
                   {.payload = {'M'}, .is_keyframe = true, .timestamp = 23ms + (index * 67ms), .audio_delay = 23ms}, 0),
        (EncodedFrame{{'p'}, true, index * 67ms, {}, {{{'M'}, true}}}));
  }
}

TEST(PreviewPairerTest, AMissingFirstFrameDoesNotShiftThePairs) {
  for (const Duration audio_delay : {0ms, 23ms}) {
    PreviewPairer pairer(false);
    pairer.add_frame({}, 0, {{'a'}, true, 0ms}, 0);
    pairer.add_frame({}, 0, {{'b'}, true, 33ms}, 0);
    pairer.add_frame(
        {}, 1, {.payload = {'B'}, .is_keyframe = true, .timestamp = 33ms + audio_delay, .audio_delay = audio_delay}, 0);
    EXPECT_TRUE(pairer.take_frame({}));
    EXPECT_EQ(pairer.take_frame({}), (EncodedFrame{{'b'}, true, 33ms, {}, {{{'B'}, true}}}));
  }
}

TEST(InputReaderTest, EitherInputContinuesAfterTheOtherHasEnded) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "frame";
  std::ofstream(path) << "payload";
  for (const auto& [main_count, preview_count] : {std::pair<size_t, size_t>(5, 2), {2, 5}}) {
    InputMonitor monitor;
    InputReader reader({.paths = std::vector(main_count, path),
                        .preview_paths = std::vector(preview_count, path),
                        .format = InputFormat::kFiles},
                       monitor);
    int frame_count = 0;
    while (!reader.is_finished()) {
      reader.read_for(1s, /*returns_on_frame=*/true);
      while (reader.get_backlog().take_frame()) ++frame_count;
    }
    EXPECT_EQ(frame_count, 5);
  }
}

TEST(InputReaderTest, ALiveInputKeepsItsStatedTimesAndItsRateIncludesDroppedFrames) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  const std::vector headers(12, FrameHeader{.version = 2, .is_keyframe = 1, .capture_time_us = 7});
  ASSERT_GT(write(write_end.get(), headers.data(), std::span(headers).size_bytes()), 0);
  InputMonitor monitor;
  InputReader reader(
      {.paths = {"/dev/fd/" + std::to_string(read_end.get())}, .format = InputFormat::kFramed, .is_live = true},
      monitor);
  reader.read_for(60s, /*returns_on_frame=*/true);
  EXPECT_GT(reader.get_backlog().get_dropped_frame_count(), 0);
  EXPECT_TRUE(monitor.is_faster_than(1));
  EXPECT_EQ(reader.get_backlog().take_frame().value().capture_time, TimePoint(7us));
}

TEST(CompletionDelayMeterTest, ReportsAPauseButNotJitterOrASlowSource) {
  for (const Duration period : {67ms, 500ms}) {
    CompletionDelayMeter meter;
    TimePoint now;
    const auto complete_frame = [&](Duration interval) {
      meter.record_pending_picture(now);
      meter.record_pending_picture(now + 1ms);
      return meter.finish_frame(now += interval);
    };
    for (int index = 0; index < 20; ++index) EXPECT_EQ(complete_frame(index == 5 ? 2 * period : period), 0us);
    for (int index = 0; index < 3; ++index) EXPECT_EQ(complete_frame(2s), 2s - period);
    EXPECT_EQ(complete_frame(period), 0us);
  }
}

TEST(CaptureTimeEstimatorTest, FollowsASourceThatPausesOrIsSlowerThanItsTimestamps) {
  for (const Duration period : {40ms, 44ms, 67ms}) {
    CaptureTimeEstimator estimator(0ms);
    for (int index = 0; index < 100; ++index) {
      const TimePoint arrival_time((index * period) + (index < 50 ? 0ms : 400ms));
      EXPECT_LT(arrival_time - estimator.estimate_capture_time(arrival_time, index * 40ms), index == 50 ? 460ms : 60ms);
    }
  }
}

TEST(CaptureTimeEstimatorTest, FollowsASourceThatIsFasterThanItsTimestampsAcrossPauses) {
  for (const Duration period : {16ms, 33ms, 37ms}) {
    CaptureTimeEstimator estimator(0ms);
    TimePoint arrival_time;
    for (int index = 0; index < 200; ++index) {
      const bool has_paused = index == 100 || index == 110;
      arrival_time += has_paused ? 2s : period;
      const Duration age = arrival_time - estimator.estimate_capture_time(arrival_time, index * 40ms);
      ASSERT_EQ(age > 0ms, has_paused) << index;
    }
  }
}

TEST(CaptureTimeEstimatorTest, StalledFramesOfASourceThatIsFasterThanItsTimestampsKeepTheirAge) {
  CaptureTimeEstimator estimator(0ms);
  for (int index = 0; index < 300; ++index) {
    const TimePoint capture_time(index * 33ms);
    const Duration lag = index < 100 ? 0ms : std::max(0ms, 1s - ((index - 100) * 10ms));
    ASSERT_LT(abs(estimator.estimate_capture_time(capture_time + lag, index * 40ms) - capture_time), 10ms) << index;
  }
}

TEST(CaptureTimeEstimatorTest, FramesBehindAStalledPipeKeepTheirAge) {
  CaptureTimeEstimator estimator(0ms);
  for (int index = 0; index < 50; ++index) {
    const TimePoint capture_time(index * 40ms);
    const TimePoint arrival_time = index < 10 ? capture_time : std::max(capture_time, TimePoint(1s + (index * 1ms)));
    EXPECT_EQ(estimator.estimate_capture_time(arrival_time, index * 40ms), capture_time);
  }
}

TEST(CaptureTimeEstimatorTest, FramesOfAnEncoderThatCatchesUpSlowlyKeepTheirAge) {
  for (const Duration gain : {3ms, 13ms, 25ms}) {
    CaptureTimeEstimator estimator(0ms);
    for (int index = 0; index < 400; ++index) {
      const TimePoint capture_time(index * 40ms);
      const Duration lag = index < 10 ? 0us : std::max(0us, 1s - ((index - 10) * gain));
      ASSERT_EQ(estimator.estimate_capture_time(capture_time + lag, index * 40ms), capture_time) << index;
    }
  }
}

TEST(CaptureTimeEstimatorTest, FramesOfAnEncoderThatFallsBehindAndRecoversKeepTheirAge) {
  for (const Duration loss : {5ms, 20ms, 67ms}) {
    CaptureTimeEstimator estimator(0ms);
    for (int index = 0; index < 300; ++index) {
      const TimePoint capture_time(index * 67ms);
      const Duration lag = std::max(0us, std::min((index - 100) * loss, (50 * loss) - ((index - 150) * 30ms)));
      ASSERT_EQ(estimator.estimate_capture_time(capture_time + lag, index * 67ms), capture_time) << index;
    }
  }
}

TEST(CaptureTimeEstimatorTest, FollowsASourceThatSlowsDownAfterOneWindow) {
  CaptureTimeEstimator estimator(0ms);
  for (int index = 0; index < 400; ++index) {
    const TimePoint arrival_time((index * 40ms) + (std::max(0, index - 100) * 10ms));
    const Duration age = arrival_time - estimator.estimate_capture_time(arrival_time, index * 40ms);
    if (index > 170) ASSERT_LT(age, 60ms) << index;
  }
}

TEST(CaptureTimeEstimatorTest, FollowsAPauseBesideALateFrame) {
  for (const auto& [first_step, second_step] :
       {std::pair(40ms, 1000ms), {67ms, 100ms}, {1000ms, 300ms}, {400ms, 110ms}, {1000ms, 1000ms}}) {
    CaptureTimeEstimator estimator(0ms);
    for (int index = 0; index < 200; ++index) {
      const TimePoint arrival_time((index * 67ms) + (index < 100 ? 0ms : first_step) +
                                   (index < 101 ? 0ms : second_step));
      const Duration age = arrival_time - estimator.estimate_capture_time(arrival_time, index * 67ms);
      if (index > 101) ASSERT_EQ(age, 0ms) << first_step.count() << ", " << index;
    }
  }
}

TEST(CaptureTimeEstimatorTest, FollowsASourceThatSkipsSingleFrames) {
  CaptureTimeEstimator estimator(0ms);
  for (int index = 0; index < 400; ++index) {
    const TimePoint arrival_time((index + (index / 50)) * 40ms);
    ASSERT_LE(arrival_time - estimator.estimate_capture_time(arrival_time, index * 40ms), index % 50 == 0 ? 40ms : 0ms);
  }
}

TEST(CaptureTimeEstimatorTest, FollowsASourceThatCatchesUpOnlyInPart) {
  CaptureTimeEstimator estimator(0ms);
  for (int index = 0; index < 50; ++index) {
    const TimePoint arrival_time(index < 10 ? index * 40ms : 2s + (std::max(index, 20) * 40ms));
    const Duration age = arrival_time - estimator.estimate_capture_time(arrival_time, index * 40ms);
    EXPECT_EQ(age > 0ms, index >= 10 && index <= 26) << index;
  }
}

TEST(CaptureTimeEstimatorTest, TimestampsRemoveTheEncodersJitterAcrossDriftAndARestart) {
  CaptureTimeEstimator estimator(68ms);
  Random random(1);
  for (int index = 0; index < 6000; ++index) {
    const TimePoint capture_time(from_seconds(index / 29.97));
    const TimePoint arrival_time = capture_time + 68ms + from_milliseconds(random.draw_uniform(0, 20));
    const Duration error = estimator.estimate_capture_time(arrival_time, 1ms * (index % 3000 * 100 / 3)) - capture_time;
    ASSERT_LT(abs(error), index % 3000 < 30 ? 21ms : 4ms) << index;
  }
}

TEST(CaptureTimeEstimatorTest, FramesWithoutTimestampsThatArriveTogetherGetRisingTimes) {
  CaptureTimeEstimator estimator(10ms);
  EXPECT_EQ(estimator.estimate_capture_time(TimePoint(1s), {}), TimePoint(990ms));
  EXPECT_EQ(estimator.estimate_capture_time(TimePoint(1s), {}), TimePoint(990'001us));
  EXPECT_EQ(estimator.estimate_capture_time(TimePoint(2s), {}), TimePoint(1990ms));
}

}  // namespace
}  // namespace viewcast
