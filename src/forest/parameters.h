// The constants of tree construction. Values, bids and prices are in units of 1 / rank. journal/forest-auction.md has
// the measurements behind them.
#pragma once

#include "base/units.h"

namespace viewcast::forest_parameters {

// Admission. A new copy must fit the first share of a capacity, and a granted one the second.
inline constexpr double kAdmitUtilization = 0.985;
inline constexpr double kKeepUtilization = 1.0;
// A new bid displaces a granted one only if it is greater by this factor.
inline constexpr float kIncumbentFactor = 1.15F;

// Speculative values lie below the value of the lowest real rank.
inline constexpr float kMaxSpeculativeValue = 0.01F;
inline constexpr float kLingerValue = 0.0005F;
inline constexpr Duration kLingerTime = 1500ms;

// The costs that parent selection adds to a price.
inline constexpr float kMoveCost = 0.025F;          // For displacing a copy that has another parent to go to,
inline constexpr float kMoveCostPerValue = 0.04F;   // and for each unit of its value.
inline constexpr float kScarcityCost = 0.06F;       // For taking a parent's last spare capacity.
inline constexpr float kDelayCostPerSecond = 1.2F;  // For arrival delay.
inline constexpr float kJoinCostPerSecond = 1;      // For the round trip of a join, per unit of value.
inline constexpr float kLateCost = 0.8F;            // For missing the subtree's target, per unit of its value.
inline constexpr float kTransitCost = 0.15F;        // For a parent that must first join.
inline constexpr float kUnknownPrice = 0.05F;       // For a parent without an offer.
inline constexpr float kRepackGain = 0.025F;        // The least gain for which a flowing stream moves.

// Delays.
inline constexpr Duration kPlayoutMargin = 15ms;         // From arrival at the gateway to the deadline.
inline constexpr Duration kDefaultTransferDelay = 10ms;  // For a link without an offer.
inline constexpr Duration kQueueAllowance = 4ms;         // Per hop, for an urgent frame.
// The share of a holder's queueing delay that remains once a child with an early target is attached.
inline constexpr double kResidualQueueShare = 0.8;

// Timers.
inline constexpr Duration kMinUpdateInterval = 2ms;
inline constexpr Duration kSearchInterval = 40ms;
inline constexpr Duration kPeeringInterval = 12ms;

inline constexpr Duration kUpdateInterval = 20ms;
inline constexpr Duration kReviewInterval = 100ms;  // Of a flowing stream's alternatives.
inline constexpr Duration kSettleTime = 300ms;      // Before a new copy may be displaced cheaply or move.
inline constexpr Duration kRefusalMemory = 400ms;
inline constexpr Duration kUnpricedRefusalMemory = 3s;
inline constexpr Duration kRetryInterval = 20ms;
inline constexpr Duration kMaxRetryInterval = 2s;

inline constexpr Duration kStandingTime = 2s;
inline constexpr Duration kWaitingBidTimeConstant = 1s;

inline constexpr float kUrgentRise = 1.3F;
inline constexpr float kUrgentFall = 2;
inline constexpr double kMaxLossRatio = 0.3;
inline constexpr float kLossCost = 3;

inline constexpr Duration kFailureMemory = 2s;
inline constexpr Duration kCameraTimeout = 600ms;

inline constexpr float kSurplusShare = 1.3F;
inline constexpr float kChildBidShare = 0.5F;

inline constexpr double kBackfillPeriods = 2;
inline constexpr Duration kRepackInterval = 60ms;
inline constexpr float kLinkScarcityShare = 0.25F;

inline constexpr double kDownlinkShare = 0.975;
inline constexpr double kSpeculativeDownlinkShare = 0.85;
inline constexpr double kMoveDownlinkShare = 0.92;
inline constexpr double kBackfillDownlinkShare = 0.9;

inline constexpr uint16_t kMinRelaySpareCount = 4;
inline constexpr float kFlapFactor = 1.6F;
inline constexpr Duration kFlapHalfLife = 6s;
inline constexpr float kFreeFlapCount = 2;
inline constexpr uint32_t kLevelStep = 64;
inline constexpr size_t kPriceCount = 4;
inline constexpr size_t kMaxReferralCount = 4;
inline constexpr size_t kPreferredNeighborCount = 12;
inline constexpr size_t kMaxAdvertReceiverCount = 24;
inline constexpr double kAdvertUplinkShare = 0.007;

}  // namespace viewcast::forest_parameters
