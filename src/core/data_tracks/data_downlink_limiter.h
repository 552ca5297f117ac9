// Limits the data tracks on a downlink that has become slower than their copies.
//
// The fastest and the backup routes share the downlink, so the DataLinkLimiter of no single sender sees the excess.
// A low estimate may be stale, and loss may be random. Tracks are therefore limited only once, for some time, they have
// exceeded the estimate's share and lost all copies of some packets while a queue delayed every link. The limit then
// follows the estimate, which rises again on a downlink that is not full.
//
// A downlink may also hold kMinDataCopyCount copies, and not the backup route's or those that a sender adds against the
// resulting loss. It then counts as full, and the site does without those copies.
#pragma once

#include <map>
#include <optional>

#include "core/wire/data_messages.h"

namespace viewcast {

class DataDownlinkLimiter {
 public:
  // For each copy of a remote track's packet. `is_delivered` is false for a duplicate and for a late copy.
  void record_packet(const DataPacket& packet, bool is_delivered);
  // `capacity` is the downlink's estimate, including what the tracks take of it.
  void update_limit(TimePoint now, BitRate capacity, bool has_shared_queue);

  // For kMinDataCopyCount copies of all tracks.
  [[nodiscard]] std::optional<BitRate> get_limit() const { return limit_; }
  [[nodiscard]] bool is_full() const { return is_full_; }

 private:
  // Of one track, in the current window.
  struct Arrivals {
    uint32_t epoch = 0;
    uint64_t start_number = 0;  // The highest packet number at the window's start.
    uint64_t max_number = 0;
    int delivered_count = 0;
    int copy_count = 0;
    size_t byte_count = 0;  // Of all copies.
  };

  std::map<DataTrackId, Arrivals> arrivals_;
  TimePoint window_start_time_ = kDistantPast;
  TimePoint limit_time_ = kDistantPast;  // When a limit last applied.
  int overloaded_window_count_ = 0;      // Consecutive ones.
  int full_window_count_ = 0;            // Since a queue began on a downlink without room for further copies.
  bool is_full_ = false;
  BitRate overload_rate_;
  std::optional<BitRate> limit_;
};

}  // namespace viewcast
