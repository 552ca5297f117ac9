// A program that gets a bridge's messages. A burst that exceeds the socket's buffer waits here for the line.
#pragma once

#include <deque>

#include "tools/osc/osc_socket.h"

namespace viewcast::osc {

class CueDestination {
 public:
  // Twice the number of cues that can be due at one time.
  static constexpr size_t kMaxQueuedCount = 20'000;

  explicit CueDestination(const SocketAddress& address);

  // These two log why a message is dropped, once for each run of equal causes.
  void send_message(ByteSpan message);
  void send_queued_messages();
  [[nodiscard]] size_t count_queued_messages() const { return messages_.size(); }
  // Call send_queued_messages when it is writable. It is -1 while no message waits.
  [[nodiscard]] int get_blocked_descriptor() const { return messages_.empty() ? -1 : socket_.get_descriptor(); }

 private:
  void record_result(std::error_code error);

  SocketAddress address_;
  Socket socket_;
  std::deque<ByteVector> messages_;
  std::error_code last_error_;
};

}  // namespace viewcast::osc
