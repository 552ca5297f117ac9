// Compares what a reliable subscriber has polled with what the track's publishers have published, by the promises of
// docs/tracks.md.
#pragma once

#include "lab/fault_search/schedule_check.h"
#include "lab/track_workload/track_workload.h"

namespace viewcast::fault_search {

struct ReliableTrack {
  DataTrackId id;
  // In the order of their starts. Each has another format, and ends before the next one starts.
  std::vector<const simulator::PublisherRecord*> publishers;
  // Some gateway of its site has no fault. Otherwise nothing is promised about the end of a publisher that has exited.
  bool keeps_ended_epochs = true;
};

struct ReliableLimits {
  Duration expiry_end_time{};  // A message that was captured earlier may have left the logs during the faults.
  Duration end_time{};         // A message that was captured later may still be in transit.
};

// The failure kinds are "reliable.order", "reliable.complete_time", "reliable.start", "reliable.false_gap" and
// "reliable.missing".
std::optional<Verdict> check_reliable_subscriber(const ReliableTrack& track,
                                                 const simulator::SubscriberRecord& subscriber,
                                                 const ReliableLimits& limits);

}  // namespace viewcast::fault_search
