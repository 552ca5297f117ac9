// The parts of a running gateway, in the order of their dependencies.
#pragma once

#include "core/data_tracks/data_track_service.h"
#include "core/failover/failover.h"
#include "core/forwarding/camera_service.h"
#include "core/forwarding/child_forwarder.h"
#include "core/forwarding/track_monitor.h"
#include "core/gateway/browser_service.h"
#include "core/gateway/dial_planner.h"
#include "core/gateway/edge_service.h"
#include "core/gateway/encoder_advisor.h"
#include "core/gateway/grid_service.h"
#include "core/gateway/membership.h"
#include "core/gateway/revocation_service.h"
#include "core/gateway/status_exchange.h"
#include "core/gateway/time_service.h"
#include "core/gateway/viewer_service.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/keyframes/keyframe_router.h"
#include "core/privacy/access_control.h"
#include "core/privacy/start_barrier.h"

namespace viewcast {

struct GatewayParts {
  GatewayParts(GatewayContext& context, SecurityProvider& security, NeighborListener& listener, Random& random,
               uint64_t process_id)
      : revocations(context, security),
        neighbors(context, listener),
        air_switch(context, process_id),
        failover(context, neighbors),
        time(context, random.draw_bits()),
        grid(context, failover, time),
        membership(context, air_switch.get_state(), random.draw_bits()),
        start_barrier(context, security, membership.get_directory(), air_switch),
        access(context, air_switch),
        dial_planner(context, membership.get_directory(), neighbors, failover, random.draw_bits()),
        cameras(context),
        viewer_forwarder(context),
        keyframes(context, neighbors, monitor, viewer_forwarder, cameras),
        advisor(context, neighbors, viewer_forwarder, cameras),
        viewers(context, membership.get_directory(), monitor, viewer_forwarder),
        edges(context, cameras, viewers, monitor, keyframes),
        browsers(context, viewers, viewer_forwarder),
        children(context, neighbors),
        status_exchange(context, neighbors),
        data_tracks(context, neighbors, membership.get_directory(), std::bind_front(&GatewayParts::stamp_packet, this),
                    process_id) {
    context.access = &access;
  }

  // For a packet that this gateway publishes itself.
  void stamp_packet(DataPacket& packet) const {
    packet.site_stamp = {time.get_clock_id(), packet.capture_time, packet.clock_error};
    packet.reference_stamp = time.get_reference().make_stamp(packet.site_stamp);
  }

  RevocationService revocations;
  NeighborTable neighbors;
  AirSwitch air_switch;
  Failover failover;
  TimeService time;
  GridService grid;
  Membership membership;
  StartBarrier start_barrier;
  AccessControl access;
  DialPlanner dial_planner;
  TrackMonitor monitor;
  CameraService cameras;
  ViewerForwarder viewer_forwarder;
  KeyframeRouter keyframes;
  EncoderAdvisor advisor;
  ViewerService viewers;
  EdgeService edges;
  BrowserService browsers;
  ChildForwarder children;
  StatusExchange status_exchange;
  DataTrackService data_tracks;
};

// Leaves uptime and takeover_count 0.
GatewayStatus collect_status(TimePoint now, const GatewayContext& context, const GatewayParts& parts);

}  // namespace viewcast
