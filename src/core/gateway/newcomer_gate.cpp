#include "core/gateway/newcomer_gate.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr double kTargetLoad = 0.94;
// A handshake and the first messages of a session take about 1.5 ms, and a load interval has 200 ms.
constexpr double kLoadPerNewcomer = 0.0075;
// Longer than a deferred viewer waits before it retries.
constexpr int kQuietIntervalCount = 6;

}  // namespace

bool NewcomerGate::accept_newcomer(size_t queued_hello_count, bool is_preferred) {
  if (queued_hello_count < kMaxQueuedHelloCount && counts_.accepted < limit_.value_or(SIZE_MAX)) {
    ++counts_.accepted;
  } else if (is_preferred && counts_.preferred < kPreferredCount) {
    ++counts_.preferred;
  } else {
    ++counts_.deferred;
    return false;
  }
  return true;
}

void NewcomerGate::record_load(double busy_share, bool is_full) {
  previous_counts_ = std::exchange(counts_, {});
  quiet_interval_count_ = is_full || previous_counts_.deferred > 0 ? 0 : quiet_interval_count_ + 1;
  if (is_full) {
    limit_ = 0;
  } else if (quiet_interval_count_ >= kQuietIntervalCount) {
    limit_.reset();
  } else if (limit_) {
    // busy_share includes the handshakes of the interval. Half of their time is taken to be free again.
    const double count =
        ((kTargetLoad - busy_share) / kLoadPerNewcomer) + (static_cast<double>(previous_counts_.accepted) / 2);
    limit_ = static_cast<size_t>(std::max(count, 0.0));
  }
}

}  // namespace viewcast
