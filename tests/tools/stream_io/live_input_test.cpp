#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"
#include "support/temporary_directory.h"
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
      reader.read_for(1s);
      while (reader.get_backlog().take_frame()) ++frame_count;
    }
    EXPECT_EQ(frame_count, 5);
  }
}

// A live input that reads `framed` key frames from a pipe.
class LivePipe {
 public:
  explicit LivePipe(std::optional<Duration> max_capture_delay = std::nullopt) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe(descriptors.data()), 0);
    const FileDescriptor read_end(descriptors[0]);
    write_end_ = std::make_unique<FileDescriptor>(descriptors[1]);
    reader_ =
        std::make_unique<InputReader>(InputOptions{.paths = {"/dev/fd/" + std::to_string(read_end.get())},
                                                   .format = InputFormat::kFramed,
                                                   .timing = {.is_live = true, .max_capture_delay = max_capture_delay}},
                                      monitor_);
  }

  // Writes a frame, and reads without waiting. Empty if the reader withholds the frame.
  std::optional<TimeInterval> read_capture_interval(Duration stated_time) {
    const FrameHeader header{.version = 2, .is_keyframe = 1, .capture_time_us = stated_time.count()};
    EXPECT_GT(write(write_end_->get(), &header, sizeof header), 0);
    reader_->read_for(0us);
    return reader_->get_backlog().take_frame().value_or(EncodedFrame{}).capture_interval;
  }

 private:
  InputMonitor monitor_;
  std::unique_ptr<FileDescriptor> write_end_;
  std::unique_ptr<InputReader> reader_;
};

TEST(InputReaderTest, AFrameAfterASkippedExposureIsNotDelayed) {
  LivePipe input(270ms);
  for (int index = 1; index <= 63; ++index) {
    std::this_thread::sleep_for(index % 21 == 0 ? 20ms : 10ms);
    EXPECT_TRUE(input.read_capture_interval(0us)) << index;
  }
}

TEST(InputReaderTest, ALiveFrameKeepsItsStatedTimeAndIsRefusedWithoutOne) {
  const Duration time = read_api_clock() - 1s;
  EXPECT_EQ(LivePipe().read_capture_interval(time), (TimeInterval{time, time}));
  EXPECT_THAT([] { LivePipe().read_capture_interval(0us); },
              testing::ThrowsMessage<InputError>(HasSubstr("--max-capture-delay-ms")));
}

}  // namespace
}  // namespace viewcast
