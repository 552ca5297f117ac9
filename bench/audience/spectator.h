// One browser: the page's viewer core and its choice of edges, over real WebSockets, with a person's view changes.
#pragma once

#include <deque>

#include "core/browser_viewer/browser_client.h"
#include "history_writer.h"
#include "promise_checker.h"
#include "websocket_client.h"

namespace viewcast {

inline constexpr double kFramesPerSecond = 15;

class Spectator final : BrowserHost, WebSocketListener, TimerHandler {
 public:
  Spectator(const LoadPlan& plan, uint32_t index, ClientLoop& loop, LoadRecord& record);

  // Call it once, after the window.
  void finish_record();

 private:
  struct Connection {
    Connection(ClientLoop& loop, WebSocketListener& listener) : client(loop, listener) {}

    WebSocketClient client;
    PeerId socket = PeerId::kNone;  // kNone if the object is free for the next connection.
    std::string url;
  };

  void open_socket(PeerId socket, const std::string& url) override;
  void close_socket(PeerId socket) override;
  void send_message(PeerId socket, ByteSpan message) override;
  void handle_open(WebSocketClient& client) override;
  void handle_message(WebSocketClient& client, std::shared_ptr<const ByteVector> message) override;
  void handle_close(WebSocketClient& client) override;
  void handle_timer() override;

  [[nodiscard]] const Connection& get_connection(const WebSocketClient& client) const;
  [[nodiscard]] bool is_in_window(TimePoint time) const {
    return time >= plan_.window_start_time && time < plan_.window_end_time;
  }
  uint16_t draw_studio();
  void change_view(TimePoint now, ViewerCore& core);
  // Returns whether the core has a message to send.
  bool poll_events(ViewerCore& core);
  void record_instant(TimePoint now);
  // Notes the time of the newest instant under its edge.
  void record_edge_use();
  // The spectator has an instant, or knows that a server is full.
  void record_answer(TimePoint now);
  [[nodiscard]] nlohmann::json describe_wait(TimePoint start_time, TimePoint end_time) const;

  const LoadPlan& plan_;
  const uint32_t index_;
  ClientLoop& loop_;
  LoadRecord& record_;
  Random random_;
  PromiseChecker checker_;
  std::optional<ViewerHistory> history_;
  std::deque<Connection> connections_;
  BrowserClient client_;
  TimePoint join_time_;
  TimePoint view_change_time_ = kDistantPast;
  TimePoint switch_time_ = kNever;
  uint16_t studio_index_;
  uint16_t camera_index_ = 0;  // The first in the ranking.
  std::optional<TimePoint> instant_time_;
  Duration longest_gap_{};                      // Within the window.
  std::string edge_url_;                        // Of the last message that was large enough for a frame.
  std::string instant_edge_url_;                // edge_url_ at instant_time_.
  std::optional<TimePoint> switch_start_time_;  // Until an instant has the new studio.
  nlohmann::json timings_;
  std::optional<TimePoint> answer_time_;
  Duration longest_unexplained_gap_{};  // Within the window.
  bool is_refused_ = false;  // The newest status of a stream has the reason kBandwidth, and no instant has followed.
};

}  // namespace viewcast
