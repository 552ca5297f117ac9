// The protocol side of an edge: it subscribes to one parent for the union of its viewers' tracks, feeds child edges,
// and serves native viewers. It has no clock, socket, thread or durable state. docs/edges.md explains the model.
//
// The host drives it as an Endpoint on one UDP socket. After each advance, it passes every value of take_inputs to each
// of its own LastHops, which serve browsers, and it passes their reports to receive_report. All use the same clock.
#pragma once

#include <chrono>
#include <memory>
#include <vector>

#include "core/base/endpoint.h"
#include "core/edge/edge_config.h"
#include "core/edge/edge_status.h"
#include "core/last_hop/last_hop.h"
#include "core/session/security_provider.h"
#include "core/wire/edge_messages.h"

namespace viewcast {

// The host's LastHop sessions have ids from this value on. The lower ones belong to native viewers and child edges.
inline constexpr uint32_t kFirstHostSessionId = 1U << 31;

class Edge final : public Endpoint {
 public:
  // The identity of `security` must have Role::kEdge. `seed` differs from one start of the process to the next.
  Edge(EdgeConfig config, SecurityProvider& security, DatagramSink& sink, uint64_t seed);
  ~Edge() override;

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override;
  TimePoint advance(TimePoint now) override;
  [[nodiscard]] std::optional<Duration> get_max_turn_interval() const override;

  // Everything since the previous call, in order. Empty unless EdgeConfig::has_host_last_hops.
  std::vector<LastHopInput> take_inputs();
  // For the configs of the host's LastHops. The edge sets its budget.
  [[nodiscard]] std::shared_ptr<AdmissionController> get_admission() const;
  // Call advance after it.
  void receive_report(TimePoint now, const LastHopReport& report);

  // For a reloaded file, or a host name with new addresses.
  void set_parents(TimePoint now, std::vector<EdgeParentConfig> parents);
  // Replaces EdgeConfig::viewer_site_names, and disconnects the viewers of a site that site_names no longer has.
  void set_viewer_sites(TimePoint now, std::vector<std::string> site_names);
  // For a list from the host's file. A new list is passed on and confirmed like one from a parent.
  void update_revocation_list(TimePoint now, ByteSpan signed_list);
  // Call it about every second. Until the first call, every native viewer's credential with an expiry counts as
  // expired.
  void set_wall_time(std::chrono::sys_seconds time);
  // As LastHop::record_cpu_load, for the thread that runs this object.
  void record_cpu_load(TimePoint now, double busy_share);
  // The totals of the host's LastHops, about every second. The edge adds its names and its native viewers, and reports
  // the result to the origin.
  void set_load(const EdgeLoad& load);

  void start_draining();
  // Whether no native viewer or child edge uses this edge.
  [[nodiscard]] bool is_idle() const;
  // Ends every session. Call advance once more, which sends the notices.
  void stop_edge(TimePoint now);

  [[nodiscard]] EdgeState get_state() const;
  [[nodiscard]] EdgeStatus get_status(TimePoint now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
