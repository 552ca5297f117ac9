// The part of MusicPlayer that outlasts a restart.
#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "tools/audio/opus_codec.h"
#include "tools/music/music_player.h"

namespace viewcast::music {

// These names and PlayState's values are a file format.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tempo, beats_per_minute, beats_per_bar, first_beat_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlayheadSnapshot, state, position, entry_position, count_in_tempo)

namespace {

// A command is stored as the OSC message that it came in, so that parse_command checks it again.
nlohmann::json format_request(const Request& request, Duration default_time, bool is_decoding) {
  return {{"message", nlohmann::json::binary(request.command.message)},
          {"space_time_us", request.space_time.value_or(default_time).count()},
          {"load_attempt_count", request.load_attempt_count + (is_decoding ? 1 : 0)}};
}

Request parse_request(const nlohmann::json& entry, const std::function<void(const std::string&)>& on_result) {
  const std::vector<osc::Message> messages = osc::split_packet(entry.at("message").get_binary());
  if (messages.size() != 1 || !messages[0].get_address().starts_with(kCommandPrefix))
    throw InputError("a stored message is no command of the player");
  return {.command = parse_command(messages[0]),
          .space_time = Duration(entry.at("space_time_us").get<int64_t>()),
          .on_result = on_result,
          .load_attempt_count = entry.at("load_attempt_count").get<uint8_t>()};
}

// The directory may have been named differently, as "./pieces" for "pieces". Returns `path` if no piece is that file.
std::filesystem::path find_listed_path(const std::vector<std::filesystem::path>& pieces,
                                       const std::filesystem::path& path) {
  if (std::ranges::count(pieces, path) > 0) return path;
  std::error_code error;
  const auto piece = std::ranges::find_if(pieces, [&](const auto& other) { return equivalent(other, path, error); });
  return piece != pieces.end() ? *piece : path;
}

}  // namespace

nlohmann::json MusicPlayer::make_snapshot(Duration space_time) const {
  std::map<uint64_t, const Request*> requests;
  for (const QueuedRequest& request : due_requests_) requests[request.sequence] = &request;
  for (const auto& [time, request] : scheduled_requests_) requests[request.sequence] = &request;
  nlohmann::json snapshot{{"space_time_us", space_time.count()},
                          {"piece", piece_path_.native()},
                          {"playhead", playhead_.make_snapshot()},
                          {"tempos", nlohmann::json::object()},
                          {"requests", nlohmann::json::array()}};
  for (const auto& [path, tempo] : tempos_) snapshot["tempos"][path.native()] = tempo;
  for (const auto& [sequence, request] : requests) {
    const bool is_decoding = decoding_ && decoding_->is_running && decoding_->sequence == sequence;
    snapshot["requests"].push_back(format_request(*request, space_time, is_decoding));
  }
  return snapshot;
}

void MusicPlayer::restore_playhead(const nlohmann::json& snapshot) {
  const auto stored_path = snapshot.at("piece").get<std::string>();
  if (stored_path.empty()) return;
  const std::filesystem::path path = find_listed_path(pieces_, stored_path);
  if (std::ranges::count(pieces_, path) == 0)
    throw InputError(fmt::format("\"{}\" is no longer a piece", osc::format_untrusted_text(path.native())));
  if (path != piece_path_) set_piece(path, decode_piece(path));
  playhead_.restore_snapshot(snapshot.at("playhead").get<PlayheadSnapshot>());
}

void MusicPlayer::restore_snapshot(const nlohmann::json& snapshot, Duration space_time,
                                   const std::function<void(const std::string& error)>& on_result) {
  for (const auto& [path, tempo] : snapshot.at("tempos").items())
    tempos_[find_listed_path(pieces_, path)] = tempo.get<Tempo>();
  if (const auto tempo = tempos_.find(piece_path_); tempo != tempos_.end()) playhead_.set_tempo(tempo->second);
  std::vector<Request> requests;
  for (const nlohmann::json& entry : snapshot.at("requests")) requests.push_back(parse_request(entry, on_result));
  try {
    restore_playhead(snapshot);
  } catch (const InputError& error) {
    // The commands before the next load are for the lost piece, and must not start another one.
    Duration load_time = Duration::max();
    for (const Request& request : requests) {
      if (request.command.action == Action::kLoad) load_time = std::min(load_time, *request.space_time);
    }
    const size_t count =
        std::erase_if(requests, [&](const Request& request) { return *request.space_time < load_time; });
    record_error(fmt::format("{}; {} commands that waited for it are dropped", error.what(), count), std::nullopt);
    on_result(error_);
  }
  for (Request& request : requests) add_request(std::move(request));
  const Duration snapshot_time(snapshot.at("space_time_us").get<int64_t>());
  skip_block(snapshot_time, audio::to_sample_count(space_time - snapshot_time));
  ++revision_;
}

}  // namespace viewcast::music
