// Applies commands to a Playhead, each at its sample, and renders the result. It has no sockets and no clock.
//
// Commands apply in order. A piece is decoded on another thread while the old one plays on, and later commands wait
// for it. A start whose stated time has passed by then enters where the music would be, so that it stays in time with
// cues that were sent for the same time.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <map>
#include <nlohmann/json.hpp>

#include "tools/music/playhead.h"

namespace viewcast::music {

struct Request {
  Command command;
  std::optional<Duration> space_time;
  // Called once the command has applied or failed. `error` is empty after a success.
  std::function<void(const std::string& error)> on_result;
};

class MusicPlayer {
 public:
  static constexpr size_t kMaxRequestCount = 1000;

  // `paths` are as in list_pieces. If they hold one piece, it is loaded at once. Throws InputError.
  explicit MusicPlayer(std::vector<std::filesystem::path> paths);

  // Throws InputError if kMaxRequestCount requests wait.
  void add_request(Request request);
  // Shows the error of a command in the status.
  void record_error(const std::string& error);
  // Returns the next sample_count samples per channel. The first of them plays at space_time.
  std::vector<int16_t> render_block(Duration space_time, int64_t sample_count);
  void skip_samples(int64_t sample_count) { playhead_.skip_samples(sample_count); }

  // Rises with each change of the status, other than that of the position while it plays.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }
  // The object that docs/music.md describes, for the next sample. It lists one piece, so that it stays small, and
  // successive values of status_index list them all.
  [[nodiscard]] nlohmann::json get_status(size_t status_index = 0) const;
  // For a person. The second has a line for each piece. It throws InputError.
  [[nodiscard]] std::string describe_state() const;
  [[nodiscard]] std::string describe_pieces();

 private:
  void apply_requests(Duration space_time);
  // Returns false while the request's piece is being decoded. Throws InputError.
  bool apply_request(const Request& request, Duration space_time);
  bool poll_load(const std::string& selector);

  std::vector<std::filesystem::path> paths_;
  Playhead playhead_;
  std::map<std::filesystem::path, Tempo> tempos_;
  std::vector<std::filesystem::path> pieces_;  // As of the last load or describe_pieces.
  std::filesystem::path piece_path_;           // Empty without a piece.
  std::multimap<Duration, Request> scheduled_requests_;
  std::deque<Request> due_requests_;
  // These two are of the first due request.
  std::future<Piece> loading_piece_;
  std::filesystem::path loading_path_;
  uint64_t revision_ = 0;
  std::string error_;  // Of the last command.
  uint64_t error_count_ = 0;
};

}  // namespace viewcast::music
