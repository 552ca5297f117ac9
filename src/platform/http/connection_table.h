// Limits a listener's connections without letting one client exclude the others.
//
// When the table is full, a new connection evicts the oldest evictable one of the client address that has the most. A
// WebSocket has passed the access policy, and is evictable only once it is closing.
//
// The table keeps the evictable connections in that order, so no operation for one connection passes over the others.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

namespace viewcast {

class ConnectionTable;

// A connection's entry in a ConnectionTable, which must outlive it. A new slot is not evictable.
class ConnectionSlot {
 public:
  ConnectionSlot(ConnectionTable& table, uint64_t sequence_number, std::string address);
  ConnectionSlot(const ConnectionSlot&) = delete;
  ConnectionSlot& operator=(const ConnectionSlot&) = delete;
  ~ConnectionSlot();

  // `handler` closes the connection. While it is empty, the connection is not evictable.
  void set_eviction_handler(std::function<void()> handler);

  const std::string client_address;
  std::function<void()> close_websocket;     // Empty unless it is a WebSocket.
  std::shared_ptr<void> connection_counter;  // Its use count tells another thread how many connections a loop has.

 private:
  friend class ConnectionTable;

  ConnectionTable& table_;
  uint64_t sequence_number_;
  std::function<void()> eviction_handler_;
};

class ConnectionTable {
 public:
  explicit ConnectionTable(size_t max_connection_count) : max_connection_count_(max_connection_count) {}

  // The slot is in use until it is destroyed or evicted. Returns null if the table is full and none is evictable.
  std::shared_ptr<ConnectionSlot> acquire_slot(std::string client_address);
  void close_websockets();

 private:
  friend class ConnectionSlot;
  using SlotMap = std::map<uint64_t, ConnectionSlot*>;  // By sequence number, so the oldest is first.
  // The negated size of a client's SlotMap, and its first sequence number.
  using ClientRank = std::pair<ptrdiff_t, uint64_t>;

  static ClientRank get_client_rank(const SlotMap& slots) { return {-std::ssize(slots), slots.begin()->first}; }
  void set_evictable(ConnectionSlot& slot, bool is_evictable);
  void remove_slot(ConnectionSlot& slot);

  size_t max_connection_count_;
  uint64_t next_sequence_number_ = 0;
  SlotMap slots_;
  std::map<std::string, SlotMap> evictable_slots_;        // By client address. No entry is empty.
  std::map<ClientRank, ConnectionSlot*> eviction_order_;  // The first slot of each entry of evictable_slots_.
};

}  // namespace viewcast
