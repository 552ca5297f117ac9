// Applies commands to a Playhead, each at its sample, and renders the result. It has no sockets and no clock.
//
// Commands apply in order. A piece is decoded on another thread while the old one plays on, and later commands wait
// for it. Only pause and cancel do not wait, since they must stop the old piece in time. A start whose stated time has
// passed by then enters where the music would be, so that it stays in time with cues that were sent for the same time.
// The next load with a stated time is decoded ahead of that time, so that its piece starts whole.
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
  std::optional<Duration> public_input_time;  // As in get_error_input_time.
  int load_attempt_count = 0;                 // Of earlier processes, which ended during theirs.
};

class MusicPlayer {
 public:
  using PieceLoader = std::function<Piece(const std::filesystem::path&)>;

  static constexpr size_t kMaxRequestCount = 1000;

  // `paths` are as in list_pieces. If they hold one piece, it is loaded at once. Throws InputError.
  explicit MusicPlayer(std::vector<std::filesystem::path> paths, PieceLoader loader = load_piece);

  // Throws InputError if kMaxRequestCount requests wait.
  void add_request(Request request);
  // Shows the error of a command in the status.
  void record_error(const std::string& error, std::optional<Duration> public_input_time);
  // Returns the next sample_count samples per channel. The first of them plays at space_time.
  std::vector<int16_t> render_block(Duration space_time, int64_t sample_count);
  // As render_block, without the samples.
  void skip_block(Duration space_time, int64_t sample_count);

  // The piece, the tempos, the position and the commands that have not applied. The next sample plays at space_time.
  [[nodiscard]] nlohmann::json make_snapshot(Duration space_time) const;
  // Continues from the snapshot of an earlier process as if that had run until space_time. Call it before any request.
  // The commands report to on_result, as does a piece that is gone. Throws InputError or nlohmann::json::exception.
  void restore_snapshot(const nlohmann::json& snapshot, Duration space_time,
                        const std::function<void(const std::string& error)>& on_result);

  // Rises with each change of the status, other than that of the position while it plays.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }
  // The object that docs/music.md describes, for the next sample. It lists one piece, so that it stays small, and
  // successive values of status_index list them all.
  [[nodiscard]] nlohmann::json get_status(size_t status_index = 0) const;
  // Until this is called, a later command's success does not clear an error from the status.
  void record_sent_status() { sent_error_count_ = error_count_; }
  [[nodiscard]] bool has_error() const { return !error_.empty(); }
  // The status's error quotes its command. This is when that command was given, on the clock of the client library. It
  // is empty if the command is known to be private, or was given before a restart.
  [[nodiscard]] std::optional<Duration> get_error_input_time() const { return error_input_time_; }
  // For a person. The second has a line for each piece. It throws InputError.
  [[nodiscard]] std::string describe_state() const;
  [[nodiscard]] std::string describe_pieces();

 private:
  struct QueuedRequest : Request {
    uint64_t sequence = 0;     // In the order of add_request.
    bool is_answered = false;  // It has applied ahead of a load, and applies again in its turn.
    bool is_preload_refused = false;
  };

  struct FileVersion {
    std::filesystem::path path;
    uintmax_t size = 0;
    std::filesystem::file_time_type write_time;

    bool operator==(const FileVersion&) const = default;
  };
  struct Decoding {
    uint64_t sequence = 0;  // Of its request.
    FileVersion file;
    bool is_preload = false;  // The file may change until the request is due.
    bool is_running = true;   // As of the last poll_decoding.
    std::future<Piece> piece;
  };

  static FileVersion read_file_version(const std::filesystem::path& path);
  FileVersion find_requested_file(const Request& request);
  // Passes each run of samples between two commands to advance_playhead.
  void run_block(Duration space_time, int64_t sample_count, const std::function<void(int64_t)>& advance_playhead);
  void apply_requests(Duration space_time);
  // These two return false while the request's piece is being decoded. The second throws InputError.
  bool complete_request(QueuedRequest& request, Duration space_time);
  bool apply_request(QueuedRequest& request, Duration space_time);
  bool poll_load(QueuedRequest& request);
  // Returns whether decoding_ has the result for `request`. Throws InputError if the decoding cannot start.
  bool poll_decoding(const QueuedRequest& request, bool is_preload);
  // Returns false while decoding_ and discarded_piece_ both still run.
  bool discard_decoding();
  void preload_piece(Duration space_time);
  // Advances the playhead from lagging_time_ to space_time.
  void catch_up_playhead(Duration space_time);
  // Throws InputError if the piece or its position no longer exists.
  void restore_playhead(const nlohmann::json& snapshot);
  [[nodiscard]] Piece decode_piece(const std::filesystem::path& path) const;
  void set_piece(const std::filesystem::path& path, Piece piece);

  std::vector<std::filesystem::path> paths_;
  PieceLoader loader_;
  Playhead playhead_;
  std::map<std::filesystem::path, Tempo> tempos_;
  std::vector<std::filesystem::path> pieces_;  // As of the last load or describe_pieces.
  std::filesystem::path piece_path_;           // Empty without a piece.
  std::multimap<Duration, QueuedRequest> scheduled_requests_;
  std::deque<QueuedRequest> due_requests_;
  uint64_t request_count_ = 0;
  std::optional<Decoding> decoding_;    // Of the first due request, or of the next scheduled load.
  std::future<Piece> discarded_piece_;  // Its destructor would wait for the decoder.
  // While late commands apply, the time at which the playhead had its state.
  std::optional<Duration> lagging_time_;
  uint64_t revision_ = 0;
  std::string error_;  // Of the last command.
  std::optional<Duration> error_input_time_;
  uint64_t error_count_ = 0;
  uint64_t sent_error_count_ = 0;
};

}  // namespace viewcast::music
