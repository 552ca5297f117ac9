#include "core/capacity/uplink_drainer.h"

#include <algorithm>
#include <span>

namespace viewcast {
namespace {

constexpr size_t kMaxObservations = 256;
constexpr size_t kMinPeers = 3;

}  // namespace

void UplinkDrainer::record_excess_delay(TimePoint now, PeerId peer, TimePoint send_time, Duration excess_delay,
                                        VirtualQueue& queue) {
  if (send_time < drain_time_ || now - test_time_ < 2 * kShortWindow) return;
  if (observations_.empty()) start_time_ = now;
  if (observations_.size() < kMaxObservations) observations_.push_back({.peer = peer, .excess_delay = excess_delay});
  if (now - start_time_ < kShortWindow || observations_.size() < kMinPeers) return;

  // Not the minimum: a session that opened while the queue stood cannot see it.
  std::ranges::sort(observations_, {}, &Observation::excess_delay);
  const auto late_observations = std::span(observations_).subspan(observations_.size() / 3);
  const Duration shared_delay = late_observations.front().excess_delay;
  std::ranges::sort(late_observations, {}, &Observation::peer);
  const size_t peer_count =
      late_observations.size() - std::ranges::unique(late_observations, {}, &Observation::peer).size();
  observations_.clear();
  if (shared_delay < kCongestedDelay / 2 || peer_count < kMinPeers) return;
  const Duration backlog = kPacedBacklog + std::min(shared_delay, 3 * kCongestedDelay);
  queue.raise_backlog(now, backlog);
  drain_time_ = now + backlog;
}

bool UplinkDrainer::start_drain_test(TimePoint now) {
  if (now - test_time_ < kSettlingTime) return false;
  test_time_ = now;
  return true;
}

bool UplinkDrainer::has_drained_recently(TimePoint now) const {
  return now - drain_time_ < kSettlingTime;
}

}  // namespace viewcast
