// Decides which of a space's URLs a browser is connected to. The first hello tells which of two rules applies.
//
// With gateways, it keeps a connection to each one, so that a standby already has the view when it takes over. One URL
// may be a load balancer's. So while only standbys answer, it also opens a second connection to such a URL.
//
// With edges, one connection has the view. Soon after it has joined, the dialer dials other edges on trial. It moves to
// one whose handshake is clearly faster, and otherwise keeps the fastest as its standby, which gets no view. When the
// edge in use closes, is silent or asks the viewer to move, the dialer activates the standby, so the move needs no
// handshake. If that does not answer, it dials random other edges on trial until one accepts. Only then does it close
// the old one. If the old one recovers first, the newest trial continues, and may become the standby.
//
// An edge that has lost its parent keeps its viewers, since the other edges have often lost the same origin. The dialer
// leaves it only for a standby that has a parent, and meanwhile searches for such a standby with trials. It also moves
// to that standby from an edge that starves the viewer. The viewer's own line may be the cause, so it makes at most one
// such move a minute.
//
// A server that refuses the viewer states when to retry, which is later for a larger crowd. Its refusal stands until
// the next attempt there has ended. An overloaded server answers retries last, so it also outlasts one timeout.
//
//   kDialing ---------------------------------> kAccepted --> kLeaving
//   kOnTrial --> kStandby --> kActivating --------^
//       +----------- a clearly faster edge -------+
//
// A standby whose edge asks it to move is kReleased, and the next advance closes it.
#pragma once

#include <string>
#include <vector>

#include "core/base/random.h"
#include "core/wire/stream_messages.h"

namespace viewcast {

// Its functions must not call the ServerDialer.
class SocketOpener {
 public:
  virtual ~SocketOpener() = default;
  // `url` is a server's, such as "https://edge.example/show". Its WebSocket is at `url` + "/api/viewer".
  virtual void open_socket(PeerId socket, const std::string& url) = 0;
  // Also for a socket that has closed by itself. No later event of the socket counts.
  virtual void close_socket(TimePoint now, PeerId socket) = 0;
  // A socket that was dialed on trial, and has had its hello, is to be sent the view from now on.
  virtual void activate_socket(TimePoint now, PeerId socket) = 0;
};

struct DialedServer {
  std::string url;
  std::string last_error;
  PeerId socket = PeerId::kNone;  // Of a connection that the server has accepted.
  uint16_t server_index = 0;      // From that connection's hello.
};

struct DialRefusal {
  SessionEndReason reason{};
  SiteId site = SiteId::kNone;  // Of the server.

  [[nodiscard]] bool is_full() const {
    return reason == SessionEndReason::kSessionLimit || reason == SessionEndReason::kEgressFull ||
           reason == SessionEndReason::kCpuFull;
  }
};

enum class GatewayAvailability : uint8_t {
  kNone,
  kDeferring,  // A standby states that the active gateway has no CPU time for new sessions.
  kActive,     // The active gateway is connected.
};

class ServerDialer {
 public:
  // Further URLs are ignored.
  static constexpr size_t kMaxGatewayCount = 16;
  static constexpr size_t kMaxEdgeCount = 256;

  ServerDialer(SocketOpener& opener, uint64_t seed) : opener_(opener), random_(seed) {}

  void add_url(std::string_view url);
  [[nodiscard]] bool has_socket(PeerId socket) const;

  // For a socket that has_socket confirms.
  [[nodiscard]] bool is_on_trial(PeerId socket) const;
  void record_message(TimePoint now, PeerId socket);
  void record_hello(TimePoint now, PeerId socket, const StreamHello& hello);
  void record_move_request(TimePoint now, PeerId socket, const StreamHello& hello);
  void record_parent_state(TimePoint now, PeerId socket, bool has_parent);
  void record_starvation(PeerId socket, Duration starvation) { get_connection(socket).starvation = starvation; }
  // The server is full, or has ended the session. `retry_delay` is 0 if it has stated none. Call record_failure next.
  void record_refusal(PeerId socket, const StreamHello& hello, SessionEndReason reason, Duration retry_delay);
  void record_failure(TimePoint now, PeerId socket, std::string error);
  // Replaces every connection.
  void record_suspension(TimePoint now);
  // The next advance closes every connection, and none is opened again.
  void stop_dialing() { is_stopped_ = true; }

  // Returns the time of the next call.
  TimePoint advance(TimePoint now, GatewayAvailability availability);

  // One entry for each accepted connection, and one for each URL without any.
  [[nodiscard]] std::vector<DialedServer> list_servers() const;
  // A standing refusal, preferably that of a full server.
  [[nodiscard]] std::optional<DialRefusal> find_refusal() const;
  [[nodiscard]] bool has_edges() const { return has_edges_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  struct Server {
    std::string url;
    std::string last_error = "no response";
    TimePoint retry_time = kDistantPast;
    Duration retry_delay{};
    std::optional<DialRefusal> refusal;  // Of the newest attempt that has ended.
    bool has_timed_out = false;          // An attempt since that refusal.
    bool is_listed = false;              // A hello has named this URL for one server only, so it is no load balancer's.
    bool was_dialed = false;
  };
  enum class Phase : uint8_t { kDialing, kOnTrial, kStandby, kReleased, kActivating, kAccepted, kLeaving };
  struct Connection {
    PeerId socket = PeerId::kNone;
    size_t server = 0;
    Phase phase = Phase::kDialing;
    uint16_t server_index = 0;
    std::string site_name;
    TimePoint dial_time;             // Or the time of its activation.
    TimePoint answer_time = kNever;  // Of its hello, or of the first message after its activation.
    Duration handshake_time{};
    TimePoint timeout_time;  // Of the silence since the newest message.
    bool has_parent = true;
    TimePoint parent_change_time = kDistantPast;
    Duration starvation{};
    Duration starvation_limit{};  // It is random, so that an edge's viewers leave one by one.
    std::optional<DialRefusal> refusal;

    [[nodiscard]] bool is_accepted() const { return phase >= Phase::kAccepted; }
  };

  Connection& get_connection(PeerId socket);
  [[nodiscard]] size_t count_connections(size_t server) const;
  void adopt_urls(const StreamHello& hello);
  void dial_server(TimePoint now, size_t server, Phase phase = Phase::kDialing);
  void close_connection(TimePoint now, PeerId socket);
  void delay_retry(TimePoint now, Server& server);
  TimePoint expire_connections(TimePoint now);
  TimePoint dial_gateways(TimePoint now, GatewayAvailability availability);
  TimePoint dial_edges(TimePoint now);
  TimePoint replace_edge(TimePoint now);
  // Moves to the trial that has had its hello, keeps it as the standby or closes it.
  void conclude_trial(TimePoint now);
  // Moves to the standby if that is better off. Returns the time of the next call.
  TimePoint leave_worse_edge(TimePoint now, const Connection& current);
  // Returns the time of the next trial.
  TimePoint start_trial(TimePoint now, const Connection& current);
  Connection* find_connection(Phase phase);
  // A random server that may be dialed now, preferably one without a connection.
  std::optional<size_t> draw_edge(TimePoint now);
  // The newest accepted connection that is neither silent nor asked to move, or null.
  [[nodiscard]] const Connection* find_healthy_edge(TimePoint now) const;
  [[nodiscard]] bool is_trial_better(const Connection& current, const Connection& trial);

  SocketOpener& opener_;
  Random random_;
  std::vector<Server> servers_;
  std::vector<Connection> connections_;  // Oldest first.
  uint32_t last_socket_ = 0;
  bool has_hello_ = false;
  bool has_edges_ = false;
  bool is_stopped_ = false;
  TimePoint due_time_ = kNever;     // As advance last returned it.
  TimePoint active_time_ = kNever;  // When a gateway was last active, or the first one answered.
  TimePoint trial_time_ = kNever;
  TimePoint starved_move_time_ = kDistantPast;  // Of the newest move for starvation.
  size_t trial_count_ = 0;
  size_t recent_trial_count_ = 0;  // Since a standby last stayed connected for long.
  size_t edge_count_ = 0;          // As the newest hello lists them.
};

}  // namespace viewcast
