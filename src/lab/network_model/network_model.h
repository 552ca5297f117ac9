// The wide-area network of a scenario, without I/O, clock or packet storage: it only computes the fate of packets.
//
// A packet passes the sender's uplink, the link and the receiver's downlink, each a Fifo. The first two see
// packets in the order of sending, so send_packet computes both at once. The downlink merges many links, so the host
// holds each packet until its arrival time and then calls receive_packet. PacketQueue (packet_queue.h) does that.
//
// The model applies the scenario's network events by itself as time passes. Times are true times since time 0.
#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/random.h"
#include "lab/network_model/fifo.h"
#include "lab/network_model/link.h"
#include "lab/scenario/scenario.h"

namespace viewcast::network_model {

// Between two sites, or between a viewer that has a last_hop and its gateways.
struct Route {
  enum class Kind : uint8_t { kBetweenSites, kToViewer, kFromViewer };

  Kind kind = Kind::kBetweenSites;
  uint32_t source_index = 0;       // A site; for kFromViewer, a viewer; unused for kToViewer.
  uint32_t destination_index = 0;  // A site; for kToViewer, a viewer; unused for kFromViewer.
};

constexpr Route make_site_route(size_t source_index, size_t destination_index) {
  return {Route::Kind::kBetweenSites, static_cast<uint32_t>(source_index), static_cast<uint32_t>(destination_index)};
}

void flip_random_bit(MutableByteSpan payload, Random& random);

class NetworkModel {
 public:
  explicit NetworkModel(const scenario::Scenario& scenario);

  // `payload_size` is the UDP payload. `now` must not decrease from one call to the next.
  Transit send_packet(Time now, Route route, size_t payload_size);

  // Passes the downlink. Returns the time of delivery, or nothing if the packet is dropped. Calls for one destination
  // must be in order of `arrival_time`.
  std::optional<Time> receive_packet(Time arrival_time, Route route, size_t payload_size);

  // Flips one bit of a packet whose Transit is_corrupted.
  void corrupt_payload(MutableByteSpan payload) { flip_random_bit(payload, random_); }

  // Applies the events up to `now`. send_packet calls it.
  void apply_events(Time now);

  // Whether a partition_gateways event is in force.
  [[nodiscard]] bool are_gateways_partitioned(size_t site_index) const;
  // The number of rebind_nat events so far.
  [[nodiscard]] int get_nat_generation(size_t site_index) const { return sites_[site_index].nat_generation; }

  [[nodiscard]] const Fifo& get_uplink(size_t site_index) const { return sites_[site_index].uplink; }
  [[nodiscard]] const Fifo& get_downlink(size_t site_index) const { return sites_[site_index].downlink; }
  // Returns nullptr if the scenario has no such link.
  [[nodiscard]] const Link* find_link(Route route) const;

  // Restarts all statistics, for example at the end of the warm-up.
  void reset_statistics(Time now);

 private:
  struct Site {
    Fifo uplink;
    Fifo downlink;
    int gateway_partition_count = 0;
    int nat_generation = 0;
  };
  struct Transition {
    Time time;
    bool is_start = true;
    scenario::Action action;
  };
  static constexpr uint32_t kNoLink = UINT32_MAX;

  // The site whose line the sender or the receiver of `route` is behind, and the flow's id in that line's queue.
  struct LineFlow {
    uint32_t site_index;
    uint32_t flow_id;
  };
  [[nodiscard]] std::optional<LineFlow> find_line_flow(Route route, bool is_uplink) const;
  [[nodiscard]] uint32_t find_link_index(Route route) const;
  void add_link(uint32_t& link_index, const scenario::LinkSettings& settings);
  void change_link(Time now, Route route, const scenario::LinkChange& change);
  void apply_transition(const Transition& transition);
  void apply_partition(const scenario::Partition& partition, int count_change);
  [[nodiscard]] BitRate scale_rate(double mbps) const { return BitRate::from_mbps(mbps * rate_scale_); }

  double rate_scale_;
  Time queue_limit_;
  Random random_;
  std::vector<Site> sites_;
  std::vector<Link> links_;
  std::vector<uint32_t> site_link_indexes_;                 // Indexed by source * site count + destination.
  std::vector<std::array<uint32_t, 2>> last_hop_indexes_;   // Per viewer: to it, from it.
  std::vector<std::optional<uint32_t>> line_site_indexes_;  // Per viewer: its site, if it uses the access line.
  std::vector<Transition> transitions_;                     // In time order.
  size_t next_transition_index_ = 0;
};

}  // namespace viewcast::network_model
