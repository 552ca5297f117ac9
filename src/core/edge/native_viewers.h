// Serves the viewers that connect to an edge's Transport, through a LastHop.
//
// A viewer has sessions with several edges and selects one. To the others it is as to a standby gateway: they only
// store and acknowledge its requests. The selected edge claims the active role, so a move looks like a takeover.
#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "core/last_hop/last_hop.h"
#include "core/link/transport.h"

namespace viewcast {

class NativeViewers : private SessionSink {
 public:
  // A larger request is ignored.
  static constexpr size_t kMaxRequestSize = 32 << 10;

  NativeViewers(Transport& transport, const Identity& identity, std::shared_ptr<AdmissionController> admission,
                uint64_t seed);

  void add_viewer(TimePoint now, PeerId peer, const Identity& identity);
  void remove_viewer(TimePoint now, PeerId peer);
  // Returns false if a viewer may not send `topic`, or the message is malformed.
  bool receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message);
  void receive_input(TimePoint now, const LastHopInput& input) { last_hop_.receive_input(now, input); }
  // Call it before receive_input gets `shared`, which has the bytes of `frame`.
  void add_frame(const SharedFramePointer& shared, FramePointer frame, SendOptions options);
  void set_wall_time(std::chrono::sys_seconds time) { wall_time_ = time; }
  void set_budget(TimePoint now, const LastHopBudget& budget) { last_hop_.set_budget(now, budget); }
  void record_cpu_load(TimePoint now, double busy_share) { last_hop_.record_cpu_load(now, busy_share); }
  // Unless is_available, the viewers are asked to move. Returns the time of the next call.
  TimePoint advance(TimePoint now, bool is_available, Duration deadline);
  std::optional<LastHopReport> take_report() { return last_hop_.take_report(); }

  [[nodiscard]] bool has_served_viewer() const;
  [[nodiscard]] LastHopStatistics get_statistics(TimePoint now) const { return last_hop_.get_statistics(now); }

 private:
  struct Viewer {
    Identity identity;
    uint64_t term = 0;                     // As in EdgeSelection.
    std::map<Topic, ByteVector> requests;  // The newest of each state topic.
    enum class Service : uint8_t { kStandby, kServed, kExpired } service = Service::kStandby;
    std::optional<SessionEndReason> refusal;    // The viewer has selected this edge, which has no room for it.
    TimePoint readmission_time = kDistantPast;  // The refusal stands at least until then.
    std::optional<bool> sent_availability;

    // A viewer follows the statuses only of the edge that claims the active role.
    [[nodiscard]] bool is_active() const { return service != Service::kStandby || refusal; }
  };
  struct CachedFrame {
    FramePointer frame;
    SendOptions options;
  };

  void update_viewer(TimePoint now, PeerId peer, Viewer& viewer);
  void open_session(TimePoint now, PeerId peer, Viewer& viewer, Viewer::Service service);
  // For a viewer without a session. Returns false if its view request is malformed.
  bool send_view_status(TimePoint now, PeerId peer, const Viewer& viewer);
  void send_role(TimePoint now, PeerId peer, const Viewer& viewer);

  void send_state(Topic topic, ByteSpan value) override;
  void send_event(Topic topic, ByteSpan event) override;
  void send_packet(const SharedPacket& packet) override;
  void send_frame(const SharedFramePointer& frame, float weight, TimePoint deadline) override;
  void cancel_track(TrackId track) override;

  Transport& transport_;
  std::string site_name_;
  LastHop last_hop_;
  std::map<PeerId, Viewer> viewers_;
  std::unordered_map<const SharedFrame*, CachedFrame> frames_;
  std::deque<SharedFramePointer> frame_order_;  // The keys of frames_, oldest first.
  std::chrono::sys_seconds wall_time_ = std::chrono::sys_seconds::max();
  bool is_available_ = false;
  TimePoint poll_time_ = kDistantPast;
  // For the SessionSink functions.
  TimePoint output_time_;
  PeerId output_peer_ = PeerId::kNone;
};

}  // namespace viewcast
