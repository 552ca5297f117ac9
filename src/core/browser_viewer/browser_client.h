// A BrowserViewer with the ServerDialer that keeps it connected. The host only opens sockets and moves bytes and time.
//
// It calls advance after any input, and at the time that advance returned.
#pragma once

#include "core/browser_viewer/browser_viewer.h"
#include "core/browser_viewer/server_dialer.h"
#include "core/browser_viewer/stall_estimator.h"

namespace viewcast {

// Its functions must not call the BrowserClient.
class BrowserHost {
 public:
  virtual ~BrowserHost() = default;
  // Opens a WebSocket to `url` + "/api/viewer". `url` is such as "https://edge.example/show".
  virtual void open_socket(PeerId socket, const std::string& url) = 0;
  // Called once for each socket, also if it has closed by itself.
  virtual void close_socket(PeerId socket) = 0;
  virtual void send_message(PeerId socket, ByteSpan message) = 0;
};

class BrowserClient final : BrowserSockets, SocketOpener {
 public:
  // `seed` must differ between viewers, so that they choose different edges.
  BrowserClient(ViewerConfig config, std::unique_ptr<Ranker> ranker, BrowserHost& host, uint64_t seed)
      : host_(host), viewer_(std::move(config), std::move(ranker), *this), dialer_(*this, seed) {}

  // The servers name the others.
  void add_url(std::string_view url) { dialer_.add_url(url); }

  // The events of the host's sockets. Those of a socket that the client has closed are ignored.
  void record_socket_open(TimePoint now, PeerId socket);
  void receive_message(TimePoint now, PeerId socket, const std::shared_ptr<const ByteVector>& bytes);
  void record_socket_close(TimePoint now, PeerId socket);
  // The host's clock has stood still, so old frames look recent, both in the core and in the sockets.
  void record_suspension(TimePoint now);
  // Returns the time of the next call, or of the next poll of an event if that is earlier.
  TimePoint advance(TimePoint now);

  // Its core is null until a server has accepted the client.
  BrowserViewer& get_viewer() { return viewer_; }
  [[nodiscard]] std::vector<DialedServer> list_servers() const { return dialer_.list_servers(); }
  // Of the first server that accepted the client.
  [[nodiscard]] const std::string& get_site_name() const { return site_name_; }
  // As the server that accepted it last has listed them.
  [[nodiscard]] const std::vector<std::string>& get_site_urls() const { return site_urls_; }
  // Why the servers refuse the client. Unlike the refusals of streams, it needs no core.
  [[nodiscard]] std::optional<DialRefusal> find_refusal() const { return dialer_.find_refusal(); }
  [[nodiscard]] bool has_edges() const { return dialer_.has_edges(); }
  // Another viewer has taken over its ticket. It then closes its sockets, and opens none again.
  [[nodiscard]] bool is_replaced() const { return dialer_.is_stopped(); }

 private:
  void send_message(PeerId socket, ByteSpan message) override { host_.send_message(socket, message); }
  void on_hello(PeerId socket, const StreamHello& hello) override;
  void on_move_request(PeerId socket, const StreamHello& hello) override;
  void on_parent_state(PeerId socket, bool has_parent) override;
  void on_starvation(PeerId socket, Duration starvation) override;
  void on_end(PeerId socket, const StreamHello& hello, SessionEndReason reason, Duration retry_delay) override;
  void open_socket(PeerId socket, const std::string& url) override { host_.open_socket(socket, url); }
  void close_socket(TimePoint now, PeerId socket) override;
  void activate_socket(TimePoint now, PeerId socket) override { viewer_.activate_socket(now, socket); }

  BrowserHost& host_;
  BrowserViewer viewer_;
  ServerDialer dialer_;
  std::string site_name_;
  std::vector<std::string> site_urls_;
  TimePoint receive_time_;
  StallEstimator stall_estimator_;
  TimePoint due_time_ = kNever;  // As advance last returned it.
};

}  // namespace viewcast
