// The constants of the objective and of the delay model; objective.h explains them. A value, bid or cost is in units of
// 1 / rank, and a price or density in those units per Mbit/s. journal/forest-objective.md has the measurements.
#pragma once

#include "core/base/units.h"

namespace viewcast::forest_parameters {

// Value.
inline constexpr float kBlankCost = 1;           // Of a viewer without any remote stream.
inline constexpr float kPresenceUtility = 0.1F;  // What layer 0 adds, beyond its utility, by keeping a dancer in view.
inline constexpr float kBasePrefetchShare = 0.3F;  // Of a predicted stream's value, for layer 0 of several.
inline constexpr float kPrefetchShare = 0.005F;    // For other tracks, which then get only spare capacity.
inline constexpr Duration kLingerTime = 1500ms;    // For which a released track counts as predicted.

// Delay.
inline constexpr float kLatencyCostPerSecond = 0.8F;  // For each viewer.
inline constexpr Duration kDelayDeviation = 15ms;     // The scale of the exponential tail of arrival delays.
inline constexpr Duration kPlayoutMargin = 4500us;    // From arrival at the gateway to delivery.
// The share of a holder's queueing delay that remains once a child with an early target is attached.
inline constexpr double kResidualQueueShare = 0.4;
// The share of a relay's uplink that the copies of one frame get while they leave. Other tracks' frames take the rest.
inline constexpr float kTrackUplinkShare = 0.6F;
// The largest shares of a bid that latency, and an upper layer's late frames, take off. Spare capacity is still used.
inline constexpr float kMaxLatencyShare = 0.5F;
inline constexpr float kLatenessBidShare = 0.9F;

// Speed, while capacity is ample. See journal/added-latency.md.
inline constexpr float kSpeedLatencyFactor = 9;   // The multiple of kLatencyCostPerSecond that is added.
inline constexpr float kDetourCostPerSecond = 5;  // Of a whole stream, beyond its own fastest path.
// The mean wait on a full uplink, in frame periods. A source's cameras all publish at once.
inline constexpr double kSourceWaitPeriods = 0.5;
inline constexpr double kRelayWaitPeriods = 0.3;
// Above this utilization, a rise in rates may leave a standing backlog. A full uplink counts as kCongestionDelay more.
inline constexpr double kCongestedUtilization = 0.6;
inline constexpr Duration kCongestionDelay = 60ms;
// A parent grants a move for speed only up to this utilization. The quotes that its children read are a round trip old.
// The congestion delay at this limit is 29 ms, so copies with a shorter detour leave and make room for the others.
inline constexpr double kOptionalClaimUtilization = 0.88;
inline constexpr double kBaseLayerWaitShare = 0.2;  // Layer 0 is small, and leaves first from a backlog.
inline constexpr float kScarceStreamPrice = 0.01F;  // The market price of a whole stream that halves the cost of speed.

// Change.
inline constexpr float kHoldBonus = 0.08F;     // The least share by which a granted copy is worth more than a new one.
inline constexpr Duration kStartTime = 300ms;  // For which a new copy takes capacity without being of use.
inline constexpr float kMoveCost = 0.04F;      // For a whole stream; it doubles with each recent change of parent.
inline constexpr float kInterCodedMoveCost = 0.25F;  // For an upper layer, which one lost frame interrupts for long.
inline constexpr float kFlickerCostShare = 0.5F;     // Of an intra-coded upper layer's value, for interrupting it.
inline constexpr float kMinChangesPerSecond = 1;     // Turns an interruption, which happens once, into a running cost.
inline constexpr Duration kMinInterruption = 40ms;   // Expected of any displacement, since the other parent may refuse.
inline constexpr Duration kKeyframeWait = 500ms;     // What an interruption of an inter-coded track lasts longer.

// A route's delay is repeated until it has changed by this much. Each hop adds as much to a route's cost.
inline constexpr Duration kRouteDelayHysteresis = 8ms;

// Capacity.
inline constexpr double kHeadroomShare = 0.01;  // Above the noise of rates and capacity estimates.
inline constexpr Duration kPriceTimeConstant = 500ms;
inline constexpr float kScarcityCost = 0.06F;     // Of a whole stream that takes a parent's last spare capacity.
inline constexpr float kRelayCost = 0.1F;         // Of a whole stream at a site that holds it only for others.
inline constexpr double kMinPooledCopyCount = 4;  // The spare uplink, in copies, of a relay that pools requests.
// For the risk of a price that is not quoted: that of a route, and the market's for a distant site.
inline constexpr float kTransitPriceFactor = 2;
inline constexpr float kUnknownPriceFactor = 1.5F;
// In a large space, many sites would try the same transits in vain. Beside another path, only a nearly free one counts.
inline constexpr float kOptionalTransitPriceFactor = 16;
// The downlink queues in the network, where rank is unknown. These are its shares for tracks, and for what is optional:
// prefetches, the second copy during a move, and older cached frames.
inline constexpr double kDownlinkShare = 0.97;
inline constexpr double kOptionalDownlinkShare = 0.9;
inline constexpr double kBackfillPeriodCount = 2;

// Scope.
inline constexpr uint32_t kLevelStep = 64;
inline constexpr size_t kPreferredNeighborCount = 16;
inline constexpr size_t kMaxAdvertReceiverCount = 28;
inline constexpr double kTopicUplinkShare = 0.004;  // For the changes of each topic that are not urgent.

}  // namespace viewcast::forest_parameters
