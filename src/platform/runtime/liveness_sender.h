// Sends fixed datagrams from a thread of its own while an event loop is late. See DatagramSink::set_liveness_notices.
//
// The loop rearms a timer with its turns, so the thread does not wake while the loop is in time.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "platform/runtime/udp_socket.h"

namespace viewcast {

class LivenessSender {
 public:
  struct Entry {
    LivenessNotice notice;
    uint32_t scope_id = 0;  // Of a link-local destination.
  };

  explicit LivenessSender(const UdpSocket& socket);
  ~LivenessSender();

  void set_entries(std::vector<Entry> entries);
  // Everything that was due at advance_time has been sent.
  void record_turn(TimePoint advance_time);

 private:
  void run_thread();
  void set_timer(Duration delay);

  const UdpSocket& socket_;
  FileDescriptor timer_;
  std::mutex mutex_;
  std::vector<Entry> entries_;
  std::atomic<TimePoint> advance_time_ = kDistantPast;  // At which the timer was armed.
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace viewcast
