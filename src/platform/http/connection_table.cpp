#include "platform/http/connection_table.h"

#include <utility>

namespace viewcast {

ConnectionSlot::ConnectionSlot(ConnectionTable& table, uint64_t sequence_number, std::string address)
    : client_address(std::move(address)), table_(table), sequence_number_(sequence_number) {
  table_.slots_.emplace(sequence_number, this);
}

ConnectionSlot::~ConnectionSlot() {
  table_.remove_slot(*this);
}

void ConnectionSlot::set_eviction_handler(std::function<void()> handler) {
  if (!table_.slots_.contains(sequence_number_)) return;  // It is evicted already.
  table_.set_evictable(*this, handler != nullptr);
  eviction_handler_ = std::move(handler);
}

std::shared_ptr<ConnectionSlot> ConnectionTable::acquire_slot(std::string client_address) {
  if (slots_.size() >= max_connection_count_) {
    if (eviction_order_.empty()) return nullptr;
    ConnectionSlot& slot = *eviction_order_.begin()->second;
    remove_slot(slot);
    std::exchange(slot.eviction_handler_, nullptr)();
  }
  return std::make_shared<ConnectionSlot>(*this, next_sequence_number_++, std::move(client_address));
}

void ConnectionTable::close_websockets() {
  // Closing a connection may destroy its slot.
  for (auto entry = slots_.begin(); entry != slots_.end();) {
    const auto [sequence_number, slot] = *entry;
    if (const auto close_websocket = slot->close_websocket) close_websocket();
    entry = slots_.upper_bound(sequence_number);
  }
}

void ConnectionTable::set_evictable(ConnectionSlot& slot, bool is_evictable) {
  auto client = evictable_slots_.find(slot.client_address);
  if (client != evictable_slots_.end()) {
    auto rank = eviction_order_.extract(get_client_rank(client->second));
    if (is_evictable) {
      client->second.emplace(slot.sequence_number_, &slot);
    } else {
      client->second.erase(slot.sequence_number_);
    }
    if (client->second.empty()) return static_cast<void>(evictable_slots_.erase(client));
    // Reusing the node keeps ~ConnectionSlot free of allocations.
    rank.key() = get_client_rank(client->second);
    rank.mapped() = client->second.begin()->second;
    eviction_order_.insert(std::move(rank));
  } else if (is_evictable) {
    client = evictable_slots_.emplace(slot.client_address, SlotMap{{slot.sequence_number_, &slot}}).first;
    eviction_order_.emplace(get_client_rank(client->second), &slot);
  }
}

void ConnectionTable::remove_slot(ConnectionSlot& slot) {
  if (slots_.erase(slot.sequence_number_) > 0) set_evictable(slot, false);
}

}  // namespace viewcast
