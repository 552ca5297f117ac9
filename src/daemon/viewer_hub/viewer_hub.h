// Runs one LastHop on one event loop, and connects it to that loop's WebSockets. A gateway has one hub, and an edge has
// one for each core.
//
// A turn applies the posted inputs, advances the LastHop and serves at most kSessionsPerTurn of its ready sessions. The
// loop polls its sockets between two turns, so a large fan-out does not delay acknowledgements and new inputs.
#pragma once

#include <deque>
#include <mutex>
#include <unordered_map>

#include "core/last_hop/last_hop.h"
#include "platform/http/event_loop.h"
#include "platform/http/http_types.h"

namespace viewcast {

// At most kStatusInterval old.
struct ViewerHubStatus {
  LastHopStatistics statistics;
  double busy_share = 0;                    // Of the loop, from 0 to 1.
  std::optional<SessionEndReason> refusal;  // Why a new outside session would be refused.
  uint64_t dropped_input_count = 0;         // Frames and packets that found kMaxPendingInputCount inputs waiting.
};

// Must outlive the HttpServer that runs its loop. Its times are those of read_process_clock.
class ViewerHub {
 public:
  static constexpr size_t kSessionsPerTurn = 64;
  static constexpr size_t kMaxPendingInputCount = 16384;
  static constexpr Duration kLoadInterval = 100ms;
  static constexpr Duration kStatusInterval = 500ms;

  // Called on the loop's thread.
  using ReportHandler = std::function<void(LastHopReport report)>;
  using Task = std::function<void(TimePoint now, LastHop& last_hop)>;
  // Why a session must end, if it must. It is called on the loop's thread, and destroyed with the session.
  using AccessCheck = std::function<std::optional<SessionEndReason>()>;

  ViewerHub(EventLoop& loop, LastHopConfig config, ReportHandler handle_report);

  // These are thread-safe. Inputs and tasks take effect in order of posting.
  void post_input(LastHopInput input);
  void post_task(Task task);
  // Ends each session whose AccessCheck fails. The hub also does this once in each kStatusInterval.
  void post_access_check();
  // Refuses new sessions for `reason`, or accepts them again without one. kDraining asks every session to move to
  // another edge. kUpstreamLost tells them that this edge has no parent.
  void post_drain(std::optional<SessionEndReason> reason);
  // Replaces LastHopConfig::site_urls.
  void post_site_urls(std::vector<std::string> site_urls);
  [[nodiscard]] ViewerHubStatus get_status() const;
  [[nodiscard]] bool is_full() const { return last_hop_.find_refusal().has_value(); }

  // These are for the loop's thread, that is, for HttpApplication::open_websocket.

  // Why open_session would refuse an outside session now.
  [[nodiscard]] std::optional<SessionEndReason> find_refusal() const;
  // Whether a lack of CPU time delays new sessions, or has refused some that have yet to retry.
  [[nodiscard]] bool is_deferring_sessions() const;
  // If the hub is full or drains, the handler sends the reason and closes. `find_end_reason` may be empty.
  std::unique_ptr<WebSocketHandler> open_session(ViewerSessionConfig config, WebSocketNotifier notify,
                                                 AccessCheck find_end_reason);
  // Null if find_refusal is empty. It lets a host refuse before it checks a signature.
  std::unique_ptr<WebSocketHandler> refuse_session_if_full();
  // The handler sends `reason` and `text`, as in LastHop::encode_refusal, and closes.
  [[nodiscard]] std::unique_ptr<WebSocketHandler> refuse_session(SessionEndReason reason, std::string_view text = {});

 private:
  class Session;
  using Posting = std::variant<LastHopInput, Task>;

  void add_posting(Posting posting);
  void request_turn();
  // An exception ends the process. The loop would continue without the rest of the inputs, such as a new air state.
  void run_turn() noexcept;
  void apply_postings(TimePoint now);
  void measure_load(TimePoint now);
  void check_access(TimePoint now);
  void serve_ready_sessions();
  void set_timer(TimePoint now, TimePoint time);

  EventLoop& loop_;
  ReportHandler handle_report_;
  LastHop last_hop_;
  std::unordered_map<PeerId, Session*> sessions_;
  std::deque<PeerId> ready_sessions_;  // Each session is listed at most once.
  bool is_turn_requested_ = false;
  std::optional<SessionEndReason> drain_reason_;
  TimePoint timer_time_ = kNever;
  TimePoint cpu_full_time_ = kDistantPast;  // When find_refusal last gave kCpuFull.
  TimePoint load_time_;
  Duration idle_time_at_load_time_{};
  Duration handshake_time_at_load_time_{};
  Duration cpu_time_at_load_time_{};
  uint64_t early_refusal_count_ = 0;  // Of refuse_session_if_full, without those of a drain.
  TimePoint status_time_;
  Duration idle_time_at_status_time_{};

  mutable std::mutex mutex_;  // Guards the members below.
  std::vector<Posting> postings_;
  ViewerHubStatus status_;
};

}  // namespace viewcast
