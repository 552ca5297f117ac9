// One gateway of a site: a protocol core with no socket, clock or thread.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/base/cpu_load.h"
#include "core/base/endpoint.h"
#include "core/base/frame_info.h"
#include "core/gateway_context/gateway_config.h"
#include "core/gateway_context/gateway_status.h"
#include "core/link/transport_statistics.h"
#include "core/session/security_provider.h"

namespace viewcast {

class AirSwitch;
class BrowserService;
class DataTrackService;
class LastHopSink;
class Membership;
class SecurityProvider;
class StatusExchange;
struct ReferenceReading;

// Totals that the simulator charges CPU time for.
struct GatewayWork {
  uint64_t message_count = 0;      // Received control messages.
  uint64_t handshake_count = 0;    // Completed ones.
  uint64_t tree_update_count = 0;  // States that the Forest has sent, and edges that it has added.
};

class Gateway final : public Endpoint {
 public:
  static constexpr Duration kLoadInterval = 200ms;

  // `security` proves the identity of gateway config.gateway_index of site config.layout.site_name. `seed` must differ
  // from one start of the process to the next. The gateway starts with the first call of advance.
  Gateway(const GatewayConfig& config, SecurityProvider& security, DatagramSink& sink, uint64_t seed);
  ~Gateway() override;

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override;
  TimePoint advance(TimePoint now) override;
  [[nodiscard]] std::optional<Duration> get_max_turn_interval() const override;
  [[nodiscard]] Duration get_min_turn_interval() const override;

  // Adopts the layout, addresses, peers, rates and deadline. The site's name, the number
  // of its gateways, gateway_index and frames_per_second must be unchanged. May precede the first advance.
  void update_config(TimePoint now, const GatewayConfig& config);
  // Keeps the knowledge of clock steps and holdovers across a restart. store_snapshot must not block. stored_snapshot
  // is what it last got since the machine booted, or empty. Call it before the first reading.
  void set_reference_store(TimePoint now, ByteSpan stored_snapshot, std::function<void(ByteSpan)> store_snapshot);
  // May precede the first advance.
  void record_reference_reading(const ReferenceReading& reading);
  // Call it every kLoadInterval.
  void record_cpu_load(const CpuLoad& load);
  // As SiblingState::cpu_quota_period.
  void set_cpu_quota_period(Duration period);
  // A reading implies TimeSourceState::kPresent.
  void set_time_source_state(TimeSourceState state);

  // Hands the site over to a standby, finishes the frames in flight and closes all sessions. The host keeps calling
  // advance until is_stopped, which takes at most 2 s.
  void request_stop(TimePoint now);
  [[nodiscard]] bool is_stopped() const;

  [[nodiscard]] bool is_active() const;
  // A newer process has this gateway's credential, so this one serves nobody. Its status is not active either.
  [[nodiscard]] bool has_successor() const;
  // Empty on a standby.
  [[nodiscard]] std::vector<TreeNodeStatus> get_tree_nodes() const;
  [[nodiscard]] GatewayStatus get_status(TimePoint now) const;
  [[nodiscard]] TransportStatistics get_transport_statistics() const;
  [[nodiscard]] const GatewayWork& get_work() const;
  // See ViewerService.
  [[nodiscard]] uint64_t get_examined_view_count() const;
  // `observer` is called for each frame that has arrived completely.
  void set_frame_observer(std::function<void(TimePoint now, const FrameInfo& info)> observer);
  [[nodiscard]] StatusExchange& get_status_exchange();

  // Makes the gateway the upstream side of a LastHop. Call it at most once. It may precede the first advance.
  void attach_last_hop(LastHopSink& sink);
  // Takes that LastHop's reports and status. Call advance afterwards.
  [[nodiscard]] BrowserService& get_browser_service();

  // Call advance after changing it.
  [[nodiscard]] AirSwitch& get_air_switch();
  // An operator's statement, after which `air off` no longer needs those processes. Call advance afterwards.
  void mark_previous_processes_stopped(uint16_t gateway_index);
  [[nodiscard]] DataTrackService& get_data_tracks();
  [[nodiscard]] Membership& get_membership();
  // Of the connected cameras.
  [[nodiscard]] std::vector<PeerCredential> list_camera_credentials() const;
  // The status lists these cameras even if they have no pose, and have not connected since the start.
  void set_expected_cameras(std::vector<uint16_t> camera_indexes);
  // For the expiry of viewers' credentials. Call it at least once a second.
  void set_wall_time(std::chrono::sys_seconds time);

  // Adopts a newer list that the space's authority signed, and passes it to all peers. Returns false for any other.
  bool update_revocation_list(TimePoint now, ByteSpan signed_list);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast
