// Merges the requests of several subscribers for one message of a data track, so that one answer crosses the line to
// the parent. All requesters must be entitled to the same answer, as they are outside the track's site.
//
// The first request for a message is passed on, and later requesters wait for its answer. Nothing here measures a round
// trip: a requester that asks twice after the last passed request has had its timeout, so its request is passed on.
#pragma once

#include <map>

#include "core/wire/data_repair_messages.h"

namespace viewcast {

class DataRequestMerger {
 public:
  // Of pairs of a message and a requester. A further requester gets its answer after it repeats its request.
  static constexpr size_t kMaxRequesterCount = 65'536;

  // Removes from `request` the messages whose answer is outstanding. Its return_path identifies the requester.
  void merge_request(TimePoint now, DataRepairRequest& request);
  // Returns `repair`, and a copy for each other requester that waits for it.
  [[nodiscard]] std::vector<DataRepair> distribute_repair(DataRepair repair);
  void remove_expired_requests(TimePoint now);

 private:
  using ReturnPath = std::vector<PeerId>;
  using Key = std::tuple<DataTrackId, uint32_t, uint64_t>;  // The track, epoch and sequence number.

  struct PendingMessage {
    TimePoint forward_time;
    // The fragments that the last passed request did not need, or that have arrived since.
    uint16_t received_fragment_mask = 0;
    std::map<ReturnPath, TimePoint> request_times;  // Of each requester's last request.
  };
  using PendingMessages = std::map<Key, PendingMessage>;

  // Returns whether the request for the message must be passed on.
  bool add_requester(TimePoint now, const DataRepairRequest& request, const MissingDataMessage& message);
  PendingMessages::iterator erase_message(PendingMessages::iterator message);

  PendingMessages messages_;
  size_t requester_count_ = 0;
};

}  // namespace viewcast
