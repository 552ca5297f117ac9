// CapacityControllers on the scenario network model, driven by a minimal transport.
//
// On each camera tick a flow queues one frame per admitted stream. Streams are admitted round robin, up to the
// estimates of the link, the uplink and the downlink, as the forest would. There is no loss repair.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <queue>

#include "core/capacity/capacity_controller.h"
#include "lab/network_model/network_model.h"

namespace viewcast::testing {

inline constexpr double kStreamMbps = 15.5;  // On the wire, before rate_scale.

// Sites 0 to site_count - 1, with a link between each pair.
scenario::Scenario make_mesh(size_t site_count, double site_mbps, const scenario::LinkSettings& link);
void add_link_event(scenario::Scenario& scenario, double time_s, size_t peer_index,
                    double scenario::LinkSettings::* field, double value);

struct NetworkOptions {
  PathKind path_kind = PathKind::kRemote;
  Duration max_wake_delay{};  // Every timer fires late by a uniform time up to this.
  // Each site's router stalls for a uniform time up to max_router_stall, once in every router_stall_interval.
  Duration max_router_stall{};
  Duration router_stall_interval = 50ms;
  bool is_probing_enabled = true;
  std::optional<BitRate> uplink_limit;
  uint64_t first_packet_number = 0;
};

struct Flow {
  int demand = 0;              // Streams.
  int min_admitted_count = 0;  // Streams that are sent whatever the estimates are, as a camera's are.
  int admitted_count = 0;
  int admission_change_count = 0;
  bool has_spread_phases = false;  // As relayed streams have. Otherwise all frames leave on the tick.
  double received_byte_count = 0;
  int frame_count = 0;
  int on_time_frame_count = 0;
  int top_stream_miss_count = 0;
  double probe_byte_count = 0;
  double control_byte_count = 0;
};

class TestNetwork {
 public:
  explicit TestNetwork(const scenario::Scenario& scenario, const NetworkOptions& options = {});

  // Sessions open at -2 s, and cameras start at 0 s. `observe` is called every 50 ms.
  void run_until(double time_s, const std::function<void()>& observe = {});
  void pause_site(size_t site_index, Duration duration) { sites_[site_index].resume_time = now_ + duration; }
  // Restarts the counters of every flow and of the network model.
  void reset_statistics();

  [[nodiscard]] double get_time_s() const { return to_seconds(now_); }
  Flow& get_flow(size_t source_index, size_t destination_index) {
    return get_peer(source_index, destination_index).flow;
  }
  CapacityController& get_controller(size_t site_index) { return *sites_[site_index].controller; }
  PathId get_path(size_t source_index, size_t destination_index) {
    return get_peer(source_index, destination_index).path;
  }
  PathEstimate get_estimate(size_t source_index, size_t destination_index);
  // These three are divided by rate_scale.
  double get_link_mbps(size_t source_index, size_t destination_index);
  double get_uplink_mbps(size_t site_index);
  double get_downlink_mbps(size_t site_index);
  [[nodiscard]] TimePoint get_local_time(size_t site_index) const;
  [[nodiscard]] const network_model::NetworkModel& get_model() const { return model_; }
  [[nodiscard]] const network_model::Link& get_link(size_t source_index, size_t destination_index) const;

 private:
  struct FrameRecord {
    Flow* flow = nullptr;
    Duration capture_time{};
    int rank = 0;
    int64_t unsent_size = 0;
    int64_t missing_size = 0;
  };
  using FramePointer = std::shared_ptr<FrameRecord>;
  using Gap = std::pair<uint64_t, uint32_t>;  // The first packet number and the count.
  struct Peer {
    PathId path{};
    Flow flow;
    uint64_t packet_number = 0;
    Duration send_time{};
    std::optional<uint64_t> next_received_number;
    std::vector<Gap> gaps;  // They are reported with the next feedback block.
  };
  struct Site {
    std::unique_ptr<CapacityController> controller;
    std::map<size_t, Peer> peers;
    std::multimap<int, std::pair<size_t, FramePointer>> frames;  // By rank, with the destination.
    Duration wake_time = Duration::max();
    Duration resume_time = Duration::min();
  };
  struct Packet {
    size_t source_index = 0;
    size_t destination_index = 0;
    uint64_t number = 0;
    size_t wire_size = 0;
    PacketKind kind = PacketKind::kControl;
    FramePointer frame;
    ByteVector feedback;
    std::vector<Gap> gaps;
  };

  Peer& get_peer(size_t source_index, size_t destination_index) {
    return sites_[source_index].peers.at(destination_index);
  }
  void schedule_action(Duration time, std::function<void()> action) { actions_.emplace(time, std::move(action)); }
  void schedule_wake(size_t site_index, Duration time);
  void admit_streams();
  void capture_frames();
  void expire_frame(const FramePointer& frame);
  void advance_site(size_t site_index);
  void send_frames(size_t site_index, TimePoint& next_time);
  void send_feedback(size_t source_index, size_t destination_index);
  void send_packet(Packet packet);
  // Returns `time`, or the end of the stall in which the site's router is at `time`.
  [[nodiscard]] Duration skip_router_stall(size_t site_index, Duration time) const;
  void deliver_packet(const Packet& packet);

  scenario::Scenario scenario_;
  NetworkOptions options_;
  network_model::NetworkModel model_;
  Random random_;
  std::vector<Site> sites_;
  std::multimap<Duration, std::function<void()>> actions_;
  Duration now_ = -2s;
};

}  // namespace viewcast::testing
