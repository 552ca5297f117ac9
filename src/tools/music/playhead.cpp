#include "tools/music/playhead.h"

#include <fmt/core.h>

#include <cmath>
#include <numbers>

#include "core/base/error.h"
#include "tools/audio/opus_codec.h"

namespace viewcast::music {
namespace {

constexpr double kClickDurationS = 0.04;
constexpr double kClickAmplitude = 16'000;
constexpr double kBeatClickHz = 1000;
constexpr double kBarClickHz = 1500;
// An entry this close after a beat counts as on it, since users round positions and tempos.
constexpr double kBeatTolerance = 0.25;

double to_position_s(int64_t sample_count) {
  return static_cast<double>(sample_count) / audio::kSamplesPerSecond;
}

double get_beat_duration_s(const Tempo& tempo) {
  return 60 / tempo.beats_per_minute;
}

double count_beats(const Tempo& tempo, int64_t position) {
  return (to_position_s(position) - tempo.first_beat_s) / get_beat_duration_s(tempo);
}

}  // namespace

const char* get_state_name(PlayState state) {
  if (state == PlayState::kPaused) return "paused";
  return state == PlayState::kPlaying ? "playing" : "counting_in";
}

void Playhead::set_piece(Piece piece, std::optional<Tempo> tempo) {
  piece_ = std::move(piece);
  tempo_ = tempo;
  state_ = PlayState::kPaused;
  position_ = 0;
}

void Playhead::check_piece() const {
  if (piece_.samples.empty()) throw InputError("no piece is loaded");
}

void Playhead::start_playing() {
  check_piece();
  if (state_ == PlayState::kPaused) state_ = PlayState::kPlaying;
}

void Playhead::start_count_in(std::optional<int> beat_count) {
  check_piece();
  if (state_ != PlayState::kPaused) return;
  state_ = PlayState::kCountingIn;
  entry_position_ = position_;
  count_in_tempo_ = tempo_.value_or(Tempo{.beats_per_minute = 60, .first_beat_s = get_position_s()});
  const double first_beat = std::ceil(count_beats(count_in_tempo_, position_) - kBeatTolerance) -
                            beat_count.value_or(count_in_tempo_.beats_per_bar);
  const double start_s = count_in_tempo_.first_beat_s + (first_beat * get_beat_duration_s(count_in_tempo_));
  position_ = static_cast<int64_t>(std::ceil(start_s * audio::kSamplesPerSecond));
}

void Playhead::pause_playing() {
  if (state_ == PlayState::kCountingIn) position_ = entry_position_;
  state_ = PlayState::kPaused;
}

void Playhead::set_position(double position_s) {
  check_piece();
  const int64_t position = std::llround(position_s * audio::kSamplesPerSecond);
  if (position >= piece_.count_samples()) {
    throw InputError(fmt::format("the position {} is not before the piece's end, {}", format_position(position_s),
                                 format_position(get_duration_s())));
  }
  if (state_ == PlayState::kCountingIn) state_ = PlayState::kPaused;
  position_ = position;
}

int16_t Playhead::compute_click_sample() const {
  const double beats = count_beats(count_in_tempo_, position_);
  const double beat = std::floor(beats);
  const double age_s = (beats - beat) * get_beat_duration_s(count_in_tempo_);
  if (age_s >= kClickDurationS || beat >= count_beats(count_in_tempo_, entry_position_) - kBeatTolerance) return 0;
  const double frequency_hz = std::fmod(beat, count_in_tempo_.beats_per_bar) == 0 ? kBarClickHz : kBeatClickHz;
  return static_cast<int16_t>(kClickAmplitude * (1 - (age_s / kClickDurationS)) *
                              std::sin(2 * std::numbers::pi * frequency_hz * age_s));
}

void Playhead::render_samples(int64_t sample_count, std::vector<int16_t>& output) {
  for (; sample_count > 0; --sample_count, skip_samples(1)) {
    if (state_ == PlayState::kPlaying) {
      const auto sample = piece_.samples.begin() + (position_ * kChannelCount);
      output.insert(output.end(), sample, sample + kChannelCount);
    } else {
      output.insert(output.end(), kChannelCount, state_ == PlayState::kPaused ? int16_t{0} : compute_click_sample());
    }
  }
}

void Playhead::skip_samples(int64_t sample_count) {
  if (state_ == PlayState::kPaused) return;
  position_ += sample_count;
  if (state_ == PlayState::kCountingIn && position_ >= entry_position_) state_ = PlayState::kPlaying;
  if (position_ < piece_.count_samples()) return;
  state_ = PlayState::kPaused;
  position_ = 0;
}

void Playhead::restore_snapshot(const PlayheadSnapshot& snapshot) {
  const int64_t position = snapshot.state == PlayState::kCountingIn ? snapshot.entry_position : snapshot.position;
  if (position < 0 || position >= piece_.count_samples())
    throw InputError(fmt::format("the position {:.1f} s is outside the piece", to_position_s(position)));
  state_ = snapshot.state;
  position_ = snapshot.position;
  entry_position_ = snapshot.entry_position;
  count_in_tempo_ = snapshot.count_in_tempo;
}

double Playhead::get_position_s() const {
  return to_position_s(position_);
}

double Playhead::get_duration_s() const {
  return to_position_s(piece_.count_samples());
}

}  // namespace viewcast::music
