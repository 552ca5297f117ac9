// One site's part of the simulated network: its LAN, its NAT, its viewers' last hops, and its ends of the NetworkModel.
//
// It touches only its own uplink, downlink and outgoing links in the model, so different sites may run in parallel as
// long as no network event falls due.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/base/random.h"
#include "lab/network_model/network_model.h"
#include "lab/simulator/datagram.h"
#include "lab/simulator/timing_wheel.h"

namespace viewcast::simulator {

Duration draw_exponential_delay(Random& random, double mean_ms);

class SiteNetwork {
 public:
  SiteNetwork(const scenario::Scenario& scenario, size_t site_index, network_model::NetworkModel& model,
              Step first_step);

  // Routes the traffic of a process through the last hop of scenario.viewers[viewer_index].
  void attach_last_hop(uint16_t process_index, size_t viewer_index);

  // `cut` must have a gateway_index. Cuts may overlap.
  void add_cut(const scenario::CutGateway& cut) { cuts_.push_back(cut); }
  void remove_cut(const scenario::CutGateway& cut);

  // See HostSettings::delivery_delay_ms.
  void set_delivery_delay(double mean_ms) { delivery_delay_ms_ = mean_ms; }

  // Decides the datagram's fate, and returns its storage for the sender to fill.
  MutableByteSpan send_datagram(Step step, Location source, Location destination, size_t size);

  // Returns the datagrams that reach this site's sockets in the next step.
  std::vector<Datagram>& take_next_deliveries();

  // Datagrams on their way to other sites. The caller moves each to its destination's accept_datagram.
  std::vector<Datagram>& get_outgoing_datagrams() { return outgoing_datagrams_; }
  void accept_datagram(Datagram datagram);

 private:
  // One entry of the NAT's table: a process may be reached from an address that it has sent to.
  struct NatMapping {
    int generation;
    uint16_t process_index;
    uint16_t remote_site_index;
    uint16_t remote_process_index;

    auto operator<=>(const NatMapping&) const = default;
  };

  [[nodiscard]] std::optional<network_model::Route> find_last_hop(const Datagram& datagram) const;
  [[nodiscard]] bool is_spectator(Location location) const;
  [[nodiscard]] NatMapping make_nat_mapping(Location local, Location remote) const;
  [[nodiscard]] uint16_t get_nat_port_offset() const;
  [[nodiscard]] bool is_cut(const Datagram& datagram) const;
  bool pass_route(Step step, network_model::Route route, Datagram& datagram);
  void send_inside_site(Step step, Datagram& datagram);
  void send_to_other_site(Step step, Datagram& datagram);
  // Between a spectator and an edge of another site: the last hop and the delay of the link, without its other effects.
  void send_to_fallback_site(Step step, Datagram& datagram);
  void receive_arrival(Datagram& datagram);
  network_model::Time delay_to_next_batch(network_model::Time time);
  void pass_downlink(Datagram datagram);

  const scenario::Scenario& scenario_;
  size_t site_index_;
  size_t site_count_;
  int gateway_count_;
  int camera_count_;
  bool is_behind_nat_;
  network_model::NetworkModel& model_;
  Random random_;
  double delivery_delay_ms_ = 0;
  network_model::Time batch_time_ = network_model::Time::min();
  std::vector<std::optional<uint32_t>> last_hop_viewer_indexes_;  // By process index; empty without any last hop.
  std::set<NatMapping> nat_mappings_;
  std::vector<scenario::CutGateway> cuts_;
  TimingWheel<Datagram> arrivals_;
  TimingWheel<Datagram> deliveries_;
  std::vector<Datagram> outgoing_datagrams_;
  DatagramBuffer dropped_buffer_;
};

}  // namespace viewcast::simulator
