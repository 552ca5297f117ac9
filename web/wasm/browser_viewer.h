// Hosts ViewerCore on the bridge protocol. The script around it moves bytes and time, and parses nothing.
#pragma once

#include <map>

#include "core/viewer/data_subscriber.h"
#include "core/viewer/viewer_core.h"
#include "core/wire/bridge_messages.h"

namespace viewcast {

// The script's WebSockets. Their identifiers are positive, and never reused.
class BrowserSockets {
 public:
  virtual ~BrowserSockets() = default;
  virtual void send_message(PeerId socket, ByteSpan message) = 0;
  virtual void on_hello(PeerId socket, const BridgeHello& hello) = 0;
};

class BrowserViewer final : GatewayChannel {
 public:
  // Sets the site and the wakeup margin of `config` itself.
  BrowserViewer(const ViewerConfig& config, std::unique_ptr<Ranker> ranker, BrowserSockets& sockets)
      : config_(config), ranker_(std::move(ranker)), sockets_(sockets) {}

  void open_socket(PeerId socket);
  void close_socket(TimePoint now, PeerId socket);
  // After a suspension: drops the frames and the messages of tracks that have arrived.
  void discard_frames(TimePoint now);
  // Returns an error message if the socket must be closed.
  std::optional<std::string> receive_message(TimePoint now, PeerId socket, std::shared_ptr<const ByteVector> bytes);
  // Returns the time of the next call, or of the next poll_event if that is earlier.
  TimePoint advance(TimePoint now);

  // Null until the first gateway has said which site it serves.
  ViewerCore* get_core() { return core_.get(); }
  // Requires the core. The first call makes the viewer ask its gateways for their tracks.
  DataSubscriber& get_subscriber();

 private:
  struct Session {
    std::optional<uint16_t> gateway_index;  // Absent before the hello.
    TimePoint last_receive_time;
    TimePoint acknowledgment_time;
    uint64_t received_size = 0;
    uint64_t acknowledged_size = 0;
    std::map<Topic, ByteVector> sent_states;
  };

  void send_state(TimePoint now, PeerId gateway, Topic topic, ByteSpan value) override;
  void send_event(TimePoint now, PeerId gateway, Topic topic, ByteSpan event) override;
  [[nodiscard]] TimePoint get_last_receive_time(PeerId gateway) const override;

  std::optional<std::string> receive_hello(TimePoint now, PeerId socket, const BridgeMessage& message);
  void send_acknowledgment(TimePoint now, PeerId socket);

  ViewerConfig config_;
  std::unique_ptr<Ranker> ranker_;
  BrowserSockets& sockets_;
  std::unique_ptr<ViewerCore> core_;
  std::unique_ptr<DataSubscriber> subscriber_;
  bool uses_tracks_ = false;
  std::string site_name_;
  std::map<PeerId, Session> sessions_;
};

}  // namespace viewcast
