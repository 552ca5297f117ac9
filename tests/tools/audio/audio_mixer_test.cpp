#include "tools/audio/audio_mixer.h"

#include <gmock/gmock.h>

#include <complex>
#include <numbers>

#include "tools/audio/music_message.h"

namespace viewcast::audio {
namespace {

constexpr Duration kPeriod = 20ms;
constexpr double kAmplitude = 8000;

double get_phase_radians(double frequency_hz, int64_t sample_index) {
  return 2 * std::numbers::pi * frequency_hz * static_cast<double>(sample_index) / kSamplesPerSecond;
}

// A mono track whose first sample is captured at time 0.
struct ToneTrack {
  void add_message(AudioMixer& mixer, Duration now, bool is_lost = false) {
    std::vector<int16_t> samples(to_sample_count(kPeriod));
    for (int16_t& sample : samples)
      sample = static_cast<int16_t>(kAmplitude * std::sin(get_phase_radians(frequency_hz, sample_index++)));
    ByteVector packet = encoder.encode_samples(samples);
    if (lead) packet = encode_music_message({.lead = *lead, .status = "{}", .packet = packet});
    const Duration capture_time = (capture_period * sequence++) - encoder.get_lookahead();
    if (is_lost) return;
    mixer.add_message(now, {.track = name,
                            .format = lead ? kMusicFormat : kOpusFormat,
                            .payload = packet.data(),
                            .payload_size = packet.size(),
                            .sequence = static_cast<uint64_t>(sequence),
                            .capture_time_us = capture_time.count()});
  }

  const char* name = "a/voice";
  double frequency_hz = 400;
  Duration capture_period = kPeriod;
  std::optional<Duration> lead;  // Of a track of music.
  AudioEncoder encoder{1, 64'000};
  int64_t sequence = 0;
  int64_t sample_index = 0;
};

double measure_amplitude(std::span<const int16_t> samples, double frequency_hz) {
  std::complex<double> sum;
  for (int64_t index = 0; index < std::ssize(samples); ++index) {
    sum += std::polar(1.0, get_phase_radians(frequency_hz, index)) * static_cast<double>(samples[index]);
  }
  return 2 * std::abs(sum) / static_cast<double>(samples.size());
}

TEST(AudioMixerTest, PlaysMusicAtItsLeadWhateverTheDelayAndNeverLater) {
  AudioMixer mixer(0s, 1, 100ms);
  ToneTrack music{.lead = 500ms};
  for (int index = 0; index < 5; ++index) music.add_message(mixer, 150ms + (index * kPeriod));
  EXPECT_LT(std::ranges::max(mixer.take_samples(499ms)), kAmplitude / 10);
  EXPECT_GT(std::ranges::max(mixer.take_samples(502ms)), kAmplitude / 2);
  mixer.take_samples(700ms);
  for (int index = 0; index < 5; ++index) music.add_message(mixer, 700ms);
  EXPECT_EQ(std::ranges::max(mixer.take_samples(2s)), 0);
  EXPECT_EQ(mixer.count_late_music_messages(), 5);
}

TEST(AudioMixerTest, AddsTracksAtTheirCaptureTimePlusAFixedDelay) {
  AudioMixer mixer(0s, 1, 200ms);
  ToneTrack voice;
  ToneTrack music{.name = "b/music", .frequency_hz = 1000};
  for (int index = 0; index < 10; ++index) {
    voice.add_message(mixer, 30ms + (index * kPeriod));
    music.add_message(mixer, 150ms + (index * kPeriod));
  }
  EXPECT_LT(std::ranges::max(mixer.take_samples(198ms)), kAmplitude / 10);
  EXPECT_GT(std::ranges::max(mixer.take_samples(203ms)), kAmplitude / 2);
  const std::vector<int16_t> samples = mixer.take_samples(303ms);
  for (const double frequency_hz : {400, 1000}) EXPECT_NEAR(measure_amplitude(samples, frequency_hz), kAmplitude, 800);
}

TEST(AudioMixerTest, PlaysWithoutGapsThroughLossAndClockDrift) {
  for (const Duration capture_period : {kPeriod - 15us, kPeriod + 15us}) {
    AudioMixer mixer(0s, 1, std::nullopt);
    ToneTrack track{.capture_period = capture_period};
    for (int index = 0; index < 1600; ++index) {
      const Duration now = 100ms + (index * capture_period);
      const std::vector<int16_t> samples = mixer.take_samples(now);
      track.add_message(mixer, now, /*is_lost=*/index % 100 == 50);
      if (index < 3) continue;
      ASSERT_NEAR(measure_amplitude(samples, 400), kAmplitude, kAmplitude / 2) << "at message " << index;
    }
  }
}

// Adds message_count messages that each arrive `latency` after capture, or with the one before. Returns how long after
// its capture the last sample is played.
Duration measure_delay(AudioMixer& mixer, const std::vector<std::pair<int, Duration>>& message_counts_and_latencies) {
  ToneTrack track;
  Duration now{};
  for (const auto& [message_count, latency] : message_counts_and_latencies) {
    for (int index = 0; index < message_count; ++index) {
      now = std::max(now, (track.sequence * kPeriod) + latency);
      track.add_message(mixer, now);
    }
  }
  std::vector<int16_t> samples = mixer.take_samples(now + 1s);
  EXPECT_LT(std::ranges::max(samples), 1.2 * kAmplitude) << "the track overlaps itself";
  while (samples.back() == 0) samples.pop_back();
  return std::chrono::round<Duration>(SampleDuration(samples.size())) - (track.sequence * kPeriod) +
         track.encoder.get_lookahead();
}

TEST(AudioMixerTest, TheDelayReturnsWithinSecondsOfALatencySpike) {
  AudioMixer steady_mixer(0s, 1, std::nullopt);
  AudioMixer mixer(0s, 1, std::nullopt);
  EXPECT_LT(
      abs(measure_delay(mixer, {{20, 30ms}, {20, 235ms}, {250, 30ms}}) - measure_delay(steady_mixer, {{20, 30ms}})),
      1ms);
}

TEST(AudioMixerTest, ATrackThatMissesTheFixedDelayPlaysLaterAndIsListed) {
  AudioMixer mixer(0s, 1, 80ms);
  const Duration delay = measure_delay(mixer, {{20, 105ms}});
  EXPECT_NEAR(to_milliseconds(delay), 131.5, 1);
  EXPECT_LT(abs(mixer.list_late_tracks().at("a/voice") - delay), 1ms);
}

TEST(AudioMixerTest, AFixedDelayOutlastsAShortSpikeAndReturnsAfterALongOne) {
  for (const auto& [spike_count, later_count] : {std::pair(3, 10), std::pair(50, 230)}) {
    AudioMixer mixer(0s, 1, 80ms);
    EXPECT_NEAR(to_milliseconds(measure_delay(mixer, {{100, 30ms}, {spike_count, 130ms}, {later_count, 30ms}})), 80, 1);
    EXPECT_THAT(mixer.list_late_tracks(), testing::IsEmpty());
  }
}

TEST(AudioMixerTest, AQuarterSecondOfLateMessagesIsListed) {
  AudioMixer mixer(0s, 1, 80ms);
  measure_delay(mixer, {{200, 30ms}, {12, 130ms}, {10, 30ms}});
  EXPECT_THAT(mixer.list_late_tracks(), testing::SizeIs(1));
}

TEST(AudioMixerTest, RecurringSpikesKeepTheDelayRaisedUntilTheyEnd) {
  for (const std::optional<Duration> fixed_delay : {std::optional<Duration>(80ms), std::optional<Duration>()}) {
    for (const int spike_message_count : {1, 12}) {
      AudioMixer mixer(0s, 1, fixed_delay);
      ToneTrack track;
      Duration now{};
      for (int index = 0; index < 3500; ++index) {
        const bool is_spike = index < 1800 && index % 300 >= 300 - spike_message_count;
        now = std::max(now, (index * kPeriod) + (is_spike ? 140ms : 30ms));
        track.add_message(mixer, now);
        const std::vector<int16_t> samples = mixer.take_samples(now);
        // The second spike has passed.
        for (size_t start = 0; index > 620 && start + 240 <= samples.size(); start += 240) {
          ASSERT_GT(std::ranges::max(std::span(samples).subspan(start, 240)), kAmplitude / 4) << "at message " << index;
        }
        if (index == 1800) EXPECT_EQ(mixer.list_late_tracks().size(), fixed_delay ? 1 : 0);
      }
      EXPECT_THAT(mixer.list_late_tracks(), testing::IsEmpty());
      mixer.take_samples(now + 80ms);
      EXPECT_EQ(std::ranges::max(mixer.take_samples(now + 1s)), 0) << "the delay has not returned";
    }
  }
}

TEST(AudioMixerTest, MalformedPacketsAreSilent) {
  AudioMixer mixer(0s, 2, std::nullopt);
  const std::array<uint8_t, 2> packet{0xFF, 0xFF};
  for (const size_t size : {0, 1, 2}) {
    mixer.add_message(10ms, {.track = "a/voice", .payload = packet.data(), .payload_size = size, .sequence = 2 * size});
  }
  EXPECT_EQ(mixer.take_samples(1s), std::vector<int16_t>(size_t{2} * kSamplesPerSecond));
}

}  // namespace
}  // namespace viewcast::audio
