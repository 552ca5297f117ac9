// The one objective from which every decision about trees follows, and the delay model behind it.
//
// The sites maximize, over all viewers,
//
//   the value of the layers that arrive in time - the cost of latency - the cost of change,
//
// within the capacity of each uplink, link and downlink. valuation.h gives the values, and keeps each view's rank
// order. A capacity enters through its price (resource.h), so that each site can weigh a parent by itself: it takes the
// one with the least sum of displaced value and the costs below, and bids what the objective loses without that copy.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

// The position of a child of `parent`, which is at parent_position. Its level is the parent's.
TreePosition predict_position(const SiteState& site, const TrackDescriptor& descriptor, const Neighbor& parent,
                              const TreePosition& parent_position);
// The position that a site would advertise once it holds the track, if its route from the source gives it
// route_position. A route does not include a frame's transfer from the source, which counts here once it
// takes a quarter of a period.
TreePosition predict_transit_position(const SiteState& site, const TreeNode& node, TreePosition route_position);
// What this site's hop to `child` adds to the delay of an urgent frame.
Duration predict_hop_delay(const SiteState& site, const TrackDescriptor& descriptor, const Neighbor& child);
// Whether key frames, too, reach `position` by the node's deadline.
bool is_timely(const TreeNode& node, const TreePosition& position);
// Whether a frame that never waits in a queue gets from `position` over the link to `child` by deadline_delay.
bool can_meet_deadline(const TreePosition& position, const Neighbor& child, Duration deadline_delay);
// The lateness model: arrival delays have an exponential tail of scale `deviation`. Returns the share of frames that
// miss a deadline `slack` after their expected arrival.
float get_late_share(Duration slack, Duration deviation);

// The value of the frames that would miss their consumers' deadlines. It makes high ranks take paths with slack.
float get_lateness_cost(const TreeNode& node, const TreePosition& position);
// An instant waits for its last frame, so only a track that arrives after the view's farthest stream could costs
// latency.
float get_latency_cost(const TreeNode& node, const TreePosition& position);
// While capacity is ample, a copy should take the fastest path and avoid busy uplinks. This further cost of latency
// decides only among parents, never a bid, and vanishes as prices rise: the deadline's slack then buys quality.
float get_speed_cost(const SiteState& site, const TreeNode& node, const Neighbor& parent, TreePosition position,
                     bool is_carried);
// The expected price of spare capacity, which a later request may need.
float get_scarcity_cost(const TreeNode& node, const Neighbor& parent, bool is_carried);
// The cost of `parent` if the track's source has planned another one.
float get_deviation_cost(const TreeNode& node, SiteId parent);
// Of one interruption of the node's frames, spread over the time until the site's demand changes.
float get_interruption_cost(const SiteState& site, const TreeNode& node, Duration duration);
// Of a visible drop to a lower layer, as a share of the node's value. Other tracks pay for their own interruptions.
float get_flicker_cost_share(const TreeNode& node);
// The share by which a granted copy is worth more than a new one, which would first have to start.
float get_hold_bonus(const SiteState& site, const TreeNode& node);
// The least gain for which the node changes its parent. It rises with each change, which ends any cycle.
float get_move_cost(const TreeNode& node);
// What a granted copy bids more after repeated changes, for the same purpose.
float get_damping_factor(const TreeNode& node);

// The most that the node bids for a copy at `position`.
float get_full_bid(const TreeNode& node, const TreePosition& position);

}  // namespace viewcast
