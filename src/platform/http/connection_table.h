// Limits a listener's connections without letting one client exclude the others.
//
// When the table is full, a new connection replaces the oldest one of the client address that has the most. A WebSocket
// has passed the access policy, and is replaced only once it is closing.
//
// Finding that connection takes a pass over the table, so one pass selects the next 3% of the table in order.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace viewcast {

struct ConnectionSlot {
  std::string client_address;
  std::function<void()> close_connection;    // Empty if the connection must not be replaced.
  std::function<void()> close_websocket;     // Empty unless it is a WebSocket.
  std::shared_ptr<void> connection_counter;  // Its use count tells another thread how many connections a loop has.
};

class ConnectionTable {
 public:
  explicit ConnectionTable(size_t max_connection_count) : max_connection_count_(max_connection_count) {}

  // The slot is in use until it is destroyed or replaced. Returns null if the table is full and none can be replaced.
  std::shared_ptr<ConnectionSlot> acquire_slot(std::string client_address);
  void close_websockets();

 private:
  bool evict_connection();
  void select_evicted_slots();

  size_t max_connection_count_;
  std::vector<std::weak_ptr<ConnectionSlot>> slots_;           // Oldest first.
  std::vector<std::weak_ptr<ConnectionSlot>> selected_slots_;  // For eviction, from the last on.
};

}  // namespace viewcast
