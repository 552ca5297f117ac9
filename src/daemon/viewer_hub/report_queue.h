// Carries the hubs' reports to the protocol thread. A report is a change of demand, so none may be lost. Waiting ones
// are merged, which bounds the queue while that thread stalls.
#pragma once

#include <mutex>

#include "core/last_hop/last_hop_messages.h"

namespace viewcast {

// Thread-safe.
class ReportQueue {
 public:
  // Of each kind. Viewers repeat a request that gets no answer.
  static constexpr size_t kMaxRequestCount = 4096;

  // Returns whether the queue was empty, in which case the caller must wake the protocol thread.
  bool add_report(LastHopReport report);
  std::optional<LastHopReport> take_report();

 private:
  std::mutex mutex_;
  std::optional<LastHopReport> report_;
};

}  // namespace viewcast
