// Hosts ViewerCore on the stream protocol. The script or program around it moves bytes and time, and parses nothing.
#pragma once

#include <map>

#include "core/browser_viewer/starvation_meter.h"
#include "core/viewer/data_subscriber.h"
#include "core/viewer/viewer_core.h"
#include "core/wire/stream_messages.h"

namespace viewcast {

// The host's WebSockets. Their identifiers are positive, and never reused.
class BrowserSockets {
 public:
  virtual ~BrowserSockets() = default;
  virtual void send_message(PeerId socket, ByteSpan message) = 0;
  virtual void on_hello(PeerId socket, const StreamHello& hello) = 0;
  // The edge asks the viewer to connect to another one, and then to close this socket.
  virtual void on_move_request(PeerId /*socket*/, const StreamHello& /*hello*/) {}
  virtual void on_parent_state(PeerId /*socket*/, bool /*has_parent*/) {}
  // After each message of an edge, with the result of StarvationMeter.
  virtual void on_starvation(PeerId /*socket*/, Duration /*starvation*/) {}
  // The server has refused or ended the session, and receive_message returns the reason's text. `hello` is the
  // server's, for which on_hello is not called after a refusal.
  virtual void on_end(PeerId /*socket*/, const StreamHello& /*hello*/, SessionEndReason /*reason*/,
                      Duration /*retry_delay*/) {}
};

class BrowserViewer final : GatewayChannel {
 public:
  // Sets the site and the wakeup margin of `config` itself.
  BrowserViewer(ViewerConfig config, std::unique_ptr<Ranker> ranker, BrowserSockets& sockets)
      : config_(std::move(config)), ranker_(std::move(ranker)), sockets_(sockets) {}

  // A standby's socket only acknowledges messages, until activate_socket. Its edge keeps it at little cost.
  void open_socket(TimePoint now, PeerId socket, bool is_standby = false);
  // Requires the socket's hello, and the core.
  void activate_socket(TimePoint now, PeerId socket);
  void close_socket(TimePoint now, PeerId socket);
  // After a suspension: drops the frames and the messages of tracks that have arrived.
  void discard_frames(TimePoint now);
  // Returns an error message if the socket must be closed.
  std::optional<std::string> receive_message(TimePoint now, PeerId socket,
                                             const std::shared_ptr<const ByteVector>& bytes);
  // Returns the time of the next call, or of the next poll_event if that is earlier.
  TimePoint advance(TimePoint now);

  // Null until the first server has said which site it serves.
  ViewerCore* get_core() { return core_.get(); }
  // Requires the core. The first call makes the viewer ask its servers for their tracks.
  DataSubscriber& get_subscriber();

 private:
  struct Session {
    bool has_checked_versions = false;
    std::optional<StreamHello> hello;
    bool is_standby = false;
    bool is_accepted = false;  // on_hello has been called.
    TimePoint last_receive_time;
    Duration clock_offset{};
    Duration retry_delay{};
    StarvationMeter starvation_meter;
    std::optional<uint32_t> clock_id;
    std::shared_ptr<ByteVector> partial_record;
    std::map<Topic, ByteVector> sent_states;
  };
  using Error = std::optional<std::string>;

  void send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) override;
  void send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) override;
  [[nodiscard]] TimePoint get_last_receive_time(PeerId gateway) const override;

  Error receive_record(TimePoint now, PeerId socket, const WireRecord& record,
                       const std::shared_ptr<const ByteVector>& owner);
  Error accept_server(TimePoint now, PeerId socket);
  Error receive_header(TimePoint now, PeerId socket, ByteSpan content);
  Error receive_clock(TimePoint now, PeerId socket, ByteSpan content);
  Error receive_frame(TimePoint now, PeerId socket, ByteSpan content, std::shared_ptr<const ByteVector> owner);
  Error receive_frame_part(TimePoint now, PeerId socket, const WireRecord& record);
  Error receive_packet(TimePoint now, PeerId socket, ByteSpan content);
  void receive_control(TimePoint now, PeerId socket, Topic topic, ByteSpan value);

  ViewerConfig config_;
  std::unique_ptr<Ranker> ranker_;
  BrowserSockets& sockets_;
  std::unique_ptr<ViewerCore> core_;
  std::unique_ptr<DataSubscriber> subscriber_;
  bool uses_tracks_ = false;
  TimePoint start_time_ = kNever;  // Of the first call with a time, or of the newest discard_frames.
  std::map<PeerId, Session> sessions_;
};

}  // namespace viewcast
