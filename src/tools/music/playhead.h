// The position in a piece, and the samples that follow from it. It has no clock: time passes as samples are rendered.
//
//   kPaused --count_in--> kCountingIn --at the entry position--> kPlaying --at the end, rewinding--> kPaused
//   kPaused --play--> kPlaying                                    any state --pause, set_piece--> kPaused
//
// A count-in moves the position back, possibly below 0, and plays clicks in place of the piece until the position has
// returned. The clicks are therefore on the piece's own beats, wherever it enters.
#pragma once

#include <optional>

#include "tools/music/music_command.h"
#include "tools/music/piece_file.h"

namespace viewcast::music {

enum class PlayState : uint8_t { kPaused, kCountingIn, kPlaying };

// "paused", "counting_in" or "playing".
const char* get_state_name(PlayState state);

// Positions are in samples per channel.
struct PlayheadSnapshot {
  PlayState state = PlayState::kPaused;
  int64_t position = 0;
  int64_t entry_position = 0;
  Tempo count_in_tempo;
};

// A command that throws InputError changes nothing.
class Playhead {
 public:
  // Pauses at the start.
  void set_piece(Piece piece, std::optional<Tempo> tempo);
  void set_tempo(const Tempo& tempo) { tempo_ = tempo; }
  // These two do nothing unless it is paused, so a repeated command is harmless. Without a tempo, a count-in has one
  // click a second. The default beat_count is one bar.
  void start_playing();
  void start_count_in(std::optional<int> beat_count);
  void pause_playing();
  // It goes on playing, or stays paused. A count-in ends as a pause.
  void set_position(double position_s);

  // Appends sample_count samples per channel.
  void render_samples(int64_t sample_count, std::vector<int16_t>& output);
  void skip_samples(int64_t sample_count);

  [[nodiscard]] PlayheadSnapshot make_snapshot() const { return {state_, position_, entry_position_, count_in_tempo_}; }
  // The piece must be set. Throws InputError if the snapshot does not fit it, as after an edit of its file.
  void restore_snapshot(const PlayheadSnapshot& snapshot);

  [[nodiscard]] PlayState get_state() const { return state_; }
  // During a count-in, it is before the entry.
  [[nodiscard]] double get_position_s() const;
  [[nodiscard]] double get_duration_s() const;
  [[nodiscard]] const std::string& get_piece_name() const { return piece_.name; }
  [[nodiscard]] const std::optional<Tempo>& get_tempo() const { return tempo_; }

 private:
  void check_piece() const;
  [[nodiscard]] int16_t compute_click_sample() const;

  Piece piece_;
  std::optional<Tempo> tempo_;
  PlayState state_ = PlayState::kPaused;
  int64_t position_ = 0;  // In samples per channel.
  // Of kCountingIn.
  int64_t entry_position_ = 0;
  Tempo count_in_tempo_;
};

}  // namespace viewcast::music
