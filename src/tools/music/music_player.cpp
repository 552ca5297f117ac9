#include "tools/music/music_player.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "tools/audio/opus_codec.h"
#include "tools/music/piece_list.h"

namespace viewcast::music {
namespace {

// One crash during a load may have another cause. Without a limit, a piece for which the kernel kills the player would
// also end every restarted one.
constexpr int kMaxLoadAttemptCount = 2;
// Exceeds the time to decode a piece of kMaxPieceDuration.
constexpr Duration kPreloadTime = 60s;

bool is_running(const std::future<Piece>& piece) {
  return piece.valid() && piece.wait_for(0s) != std::future_status::ready;
}

}  // namespace

MusicPlayer::MusicPlayer(std::vector<std::filesystem::path> paths, PieceLoader loader)
    : paths_(std::move(paths)), loader_(std::move(loader)), pieces_(list_pieces(paths_)) {
  if (pieces_.size() == 1) set_piece(pieces_[0], decode_piece(pieces_[0]));
}

void MusicPlayer::add_request(Request request) {
  if (request.command.action == Action::kCancel && !request.space_time) scheduled_requests_.clear();
  if (scheduled_requests_.size() + due_requests_.size() >= kMaxRequestCount)
    throw InputError(fmt::format("{} commands already wait", kMaxRequestCount));
  QueuedRequest queued_request{std::move(request), request_count_++};
  if (const std::optional<Duration> space_time = queued_request.space_time) {
    scheduled_requests_.emplace(*space_time, std::move(queued_request));
    ++revision_;
  } else {
    due_requests_.push_back(std::move(queued_request));
  }
}

void MusicPlayer::record_error(const std::string& error, std::optional<Duration> public_input_time) {
  error_ = error;
  error_input_time_ = public_input_time;
  ++error_count_;
  ++revision_;
}

std::vector<int16_t> MusicPlayer::render_block(Duration space_time, int64_t sample_count) {
  std::vector<int16_t> samples;
  run_block(space_time, sample_count, [&](int64_t count) { playhead_.render_samples(count, samples); });
  return samples;
}

void MusicPlayer::skip_block(Duration space_time, int64_t sample_count) {
  run_block(space_time, sample_count, [&](int64_t count) { playhead_.skip_samples(count); });
}

void MusicPlayer::run_block(Duration space_time, int64_t sample_count,
                            const std::function<void(int64_t)>& advance_playhead) {
  for (int64_t index = 0; index < sample_count;) {
    const auto find_next_index = [&] {
      return scheduled_requests_.empty() ? sample_count
                                         : audio::to_sample_count(scheduled_requests_.begin()->first - space_time);
    };
    while (find_next_index() <= index)
      due_requests_.push_back(std::move(scheduled_requests_.extract(scheduled_requests_.begin()).mapped()));
    apply_requests(space_time + std::chrono::floor<Duration>(audio::SampleDuration(index)));
    const int64_t end_index = std::min(find_next_index(), sample_count);
    const PlayState state = playhead_.get_state();
    advance_playhead(end_index - index);
    if (playhead_.get_state() != state) ++revision_;
    index = end_index;
  }
}

void MusicPlayer::apply_requests(Duration space_time) {
  while (!due_requests_.empty() && complete_request(due_requests_.front(), space_time)) due_requests_.pop_front();
  catch_up_playhead(space_time);
  lagging_time_.reset();
  if (due_requests_.empty()) return preload_piece(space_time);
  // The others wait for a load. A pause also keeps its turn, so that it undoes a start that waits before it.
  for (QueuedRequest& request : due_requests_) {
    const Action action = request.command.action;
    if (!request.is_answered && (action == Action::kPause || action == Action::kCancel))
      complete_request(request, space_time);
  }
  lagging_time_.reset();
}

void MusicPlayer::catch_up_playhead(Duration space_time) {
  if (!lagging_time_ || space_time <= *lagging_time_) return;
  playhead_.skip_samples(audio::to_sample_count(space_time - *lagging_time_));
  lagging_time_ = space_time;
}

bool MusicPlayer::complete_request(QueuedRequest& request, Duration space_time) try {
  if (!apply_request(request, space_time)) return false;
  if (std::exchange(request.is_answered, true)) return true;
  if (request.command.action != Action::kStatus) {
    if (sent_error_count_ == error_count_) error_.clear();
    ++revision_;
  }
  request.on_result({});
  return true;
} catch (const InputError& error) {
  record_error(error.what(), request.public_input_time);
  request.on_result(error_);
  return true;
}

bool MusicPlayer::apply_request(QueuedRequest& request, Duration space_time) {
  const Command& command = request.command;
  catch_up_playhead(std::min(request.space_time.value_or(space_time), space_time));
  const bool was_paused = playhead_.get_state() == PlayState::kPaused;
  switch (command.action) {
    case Action::kLoad:
      return poll_load(request);
    case Action::kPlay:
      playhead_.start_playing();
      break;
    case Action::kCountIn:
      playhead_.start_count_in(command.beat_count);
      break;
    case Action::kPause:
      playhead_.pause_playing();
      break;
    case Action::kSeek:
      playhead_.set_position(command.position_s);
      break;
    case Action::kTempo:
      if (piece_path_.empty()) throw InputError("no piece is loaded");
      playhead_.set_tempo(tempos_[piece_path_] = command.tempo);
      break;
    case Action::kCancel:
      std::erase_if(scheduled_requests_, [&](const auto& entry) { return entry.second.sequence < request.sequence; });
      break;
    case Action::kStatus:
      break;
  }
  if (was_paused || command.action == Action::kSeek) lagging_time_ = request.space_time;
  return true;
}

MusicPlayer::FileVersion MusicPlayer::read_file_version(const std::filesystem::path& path) {
  std::error_code error;  // The decoder reports it.
  return {.path = path, .size = file_size(path, error), .write_time = last_write_time(path, error)};
}

MusicPlayer::FileVersion MusicPlayer::find_requested_file(const Request& request) {
  pieces_ = list_pieces(paths_);
  return read_file_version(pieces_[find_piece(pieces_, request.command.piece)]);
}

bool MusicPlayer::poll_load(QueuedRequest& request) {
  if (decoding_ && decoding_->sequence == request.sequence && decoding_->is_preload) {
    if (decoding_->file == find_requested_file(request)) {
      decoding_->is_preload = false;
    } else if (!discard_decoding()) {
      return false;
    }
  }
  if (!poll_decoding(request, /*is_preload=*/false)) return false;
  Decoding decoding = *std::exchange(decoding_, std::nullopt);
  set_piece(decoding.file.path, decoding.piece.get());
  return true;
}

bool MusicPlayer::discard_decoding() {
  if (!is_running(discarded_piece_)) discarded_piece_ = {};
  if (!decoding_) return true;
  if (is_running(decoding_->piece)) {
    if (discarded_piece_.valid()) return false;
    discarded_piece_ = std::move(decoding_->piece);
  }
  if (decoding_->is_running) ++revision_;
  decoding_.reset();
  return true;
}

// The start and the end of the decoding change the stored snapshot, which counts it as an attempt.
bool MusicPlayer::poll_decoding(const QueuedRequest& request, bool is_preload) {
  if (decoding_ && decoding_->sequence == request.sequence) {
    if (is_running(decoding_->piece)) return false;
    if (std::exchange(decoding_->is_running, false)) ++revision_;
    return true;
  }
  if (!discard_decoding()) return false;
  const FileVersion file = find_requested_file(request);
  if (request.load_attempt_count >= kMaxLoadAttemptCount) {
    throw InputError(fmt::format("cannot load \"{}\": the player has ended {} times during this load",
                                 osc::format_untrusted_text(file.path.filename().string()), kMaxLoadAttemptCount));
  }
  if (request.space_time) ++revision_;
  decoding_ = Decoding{.sequence = request.sequence,
                       .file = file,
                       .is_preload = is_preload,
                       .piece = std::async(std::launch::async, &MusicPlayer::decode_piece, this, file.path)};
  return false;
}

void MusicPlayer::preload_piece(Duration space_time) {
  const auto is_load = [](const auto& entry) { return entry.second.command.action == Action::kLoad; };
  const auto end = scheduled_requests_.upper_bound(space_time + kPreloadTime);
  const auto entry = std::find_if(scheduled_requests_.begin(), end, is_load);
  try {
    const bool is_current = entry != end && !entry->second.is_preload_refused &&
                            (!poll_decoding(entry->second, /*is_preload=*/true) ||
                             decoding_->file == read_file_version(decoding_->file.path));
    if (!is_current) discard_decoding();
  } catch (const InputError&) {
    entry->second.is_preload_refused = true;  // The load is tried again at its time, and then reports its error.
  }
}

Piece MusicPlayer::decode_piece(const std::filesystem::path& path) const try {
  return loader_(path);
} catch (const std::bad_alloc&) {
  throw InputError(fmt::format("cannot load \"{}\": it does not fit the memory; a minute takes 11.5 MB",
                               osc::format_untrusted_text(path.filename().string())));
}

void MusicPlayer::set_piece(const std::filesystem::path& path, Piece piece) {
  const auto tempo = tempos_.find(path);
  playhead_.set_piece(std::move(piece), tempo != tempos_.end() ? std::optional(tempo->second) : std::nullopt);
  piece_path_ = path;
}

nlohmann::json MusicPlayer::get_status(size_t status_index) const {
  const auto piece = std::ranges::find(pieces_, piece_path_);
  const auto round_seconds = [](double seconds) { return std::round(seconds * 1e4) / 1e4; };
  nlohmann::json status{{"revision", revision_},
                        {"state", get_state_name(playhead_.get_state())},
                        {"piece", playhead_.get_piece_name()},
                        {"piece_number", piece != pieces_.end() ? piece - pieces_.begin() + 1 : 0},
                        {"piece_count", pieces_.size()},
                        {"position_s", round_seconds(playhead_.get_position_s())},
                        {"duration_s", round_seconds(playhead_.get_duration_s())},
                        {"error", error_},
                        {"error_count", error_count_}};
  if (!pieces_.empty()) {
    const size_t index = status_index % pieces_.size();
    status["listed_piece"] = {{"number", index + 1}, {"name", get_unique_name(pieces_, index)}};
  }
  if (const auto& tempo = playhead_.get_tempo()) {
    status["beats_per_minute"] = tempo->beats_per_minute;
    status["beats_per_bar"] = tempo->beats_per_bar;
    status["first_beat_s"] = tempo->first_beat_s;
  }
  return status;
}

std::string MusicPlayer::describe_state() const {
  std::string text = "no piece is loaded";
  if (!piece_path_.empty()) {
    std::string state = get_state_name(playhead_.get_state());
    std::ranges::replace(state, '_', ' ');
    text = fmt::format("{}: {} at {} of {}", osc::format_untrusted_text(playhead_.get_piece_name()), state,
                       format_position(playhead_.get_position_s()), format_position(playhead_.get_duration_s()));
  }
  if (const auto& tempo = playhead_.get_tempo())
    text += fmt::format(", {} beats a minute, {} a bar", tempo->beats_per_minute, tempo->beats_per_bar);
  if (!scheduled_requests_.empty()) {
    text += fmt::format("; scheduled commands: {}, the first at {:.3f} s since 1970", scheduled_requests_.size(),
                        to_seconds(scheduled_requests_.begin()->first));
  }
  return text;
}

std::string MusicPlayer::describe_pieces() {
  // The text must fit a datagram.
  constexpr size_t kMaxListedCount = 400;
  pieces_ = list_pieces(paths_);
  std::string text;
  for (size_t index = 0; index < std::min(pieces_.size(), kMaxListedCount); ++index)
    text += fmt::format("\n{:4} {}", index + 1, osc::format_untrusted_text(get_unique_name(pieces_, index)));
  return pieces_.size() > kMaxListedCount ? fmt::format("{}\nand {} more", text, pieces_.size() - kMaxListedCount)
                                          : text;
}

}  // namespace viewcast::music
