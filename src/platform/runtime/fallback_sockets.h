// The sockets of DatagramSink::open_fallback_socket. Each has a port that the kernel chose.
#pragma once

#include <map>

#include "platform/runtime/receive_batch.h"
#include "platform/runtime/send_batch.h"

namespace viewcast {

class FallbackSockets {
 public:
  FallbackSockets(const UdpHostConfig& config, UdpHostCounters& counters);

  // Returns the newest socket's id if no further one can be opened, or 0 if none is open.
  uint16_t open_socket(TimePoint now);
  // Null if the socket has been closed.
  SendBatch* find_send_batch(uint16_t socket_id);
  void send_datagrams();
  // As ReceiveBatch::deliver_datagrams.
  bool deliver_datagrams(Endpoint& endpoint, TimePoint& endpoint_time);
  void close_idle_sockets(TimePoint now);

  // Readable while any of the sockets is.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

 private:
  struct Entry {
    Entry(const UdpHostConfig& config, UdpHostCounters& counters, TimePoint now)
        : socket(config),
          send_batch(socket, reply_addresses, counters),
          receive_batch(socket, reply_addresses, counters),
          receive_time(now) {}

    UdpSocket socket;
    ReplyAddressTable reply_addresses;
    SendBatch send_batch;
    ReceiveBatch receive_batch;
    TimePoint receive_time;
  };

  UdpHostConfig config_;
  UdpHostCounters& counters_;
  FileDescriptor epoll_;
  std::map<uint16_t, std::unique_ptr<Entry>> entries_;
  uint16_t newest_id_ = 0;
  TimePoint open_time_ = kDistantPast;
};

}  // namespace viewcast
