// Divides the socket's receive buffer among the processes of the site that send frames to it.
//
// Each sender gets an equal peak rate, at which all of them can start a burst together. With a small buffer that rate
// is far below the LAN's. The receiver then also grants credit whenever it has read part of a burst: bytes that the
// sender may send at once. Credit goes only to the senders whose burst still lasts, so a key frame gets the whole LAN
// once the other cameras have finished. A receiver that stalls grants none.
#pragma once

#include <array>

#include "core/base/units.h"

namespace viewcast {

class ReceiveBufferAllocator {
 public:
  // One kLocal path's use of the buffer.
  class Sender {
    friend class ReceiveBufferAllocator;
    TimePoint arrival_time_ = kDistantPast;  // Of its latest frame packet.
    size_t received_byte_count_ = 0;         // In its current burst, since the last grant.
    size_t credit_size_ = 0;                 // Of the last grant in that burst.
  };

  explicit ReceiveBufferAllocator(size_t buffer_size);

  // Returns whether `sender` needs new credit now.
  bool record_frame_packet(TimePoint now, Sender& sender, size_t wire_size);
  // The bytes that may follow the latest packet of `sender`. 0 if it needs no credit.
  size_t grant_credit(TimePoint now, Sender& sender) const;
  [[nodiscard]] BitRate get_peak_rate(TimePoint now) const;

 private:
  // Counts the senders that were active in the current interval or in the one before, whichever had more.
  class SenderCounter {
   public:
    explicit SenderCounter(Duration interval) : interval_(interval) {}
    // previous_time is when the same sender's previous packet arrived.
    void record_packet(TimePoint now, TimePoint previous_time);
    // At least 1.
    [[nodiscard]] size_t get_count(TimePoint now) const;

   private:
    Duration interval_;
    TimePoint start_time_ = kDistantPast;
    std::array<size_t, 2> counts_{};  // The current interval's is first.
  };

  [[nodiscard]] size_t get_equal_share(TimePoint now) const { return buffer_size_ / recent_senders_.get_count(now); }
  [[nodiscard]] bool is_credit_needed(TimePoint now) const;

  size_t buffer_size_;
  SenderCounter recent_senders_;
  SenderCounter bursting_senders_;
};

}  // namespace viewcast
