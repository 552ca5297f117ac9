#include "platform/http/connection_table.h"

#include <algorithm>
#include <map>

namespace viewcast {

std::shared_ptr<ConnectionSlot> ConnectionTable::acquire_slot(std::string client_address) {
  if (slots_.size() >= max_connection_count_) std::erase_if(slots_, [](const auto& slot) { return slot.expired(); });
  if (slots_.size() >= max_connection_count_ && !evict_connection()) return nullptr;
  auto slot = std::make_shared<ConnectionSlot>(ConnectionSlot{.client_address = std::move(client_address)});
  slots_.push_back(slot);
  return slot;
}

void ConnectionTable::close_websockets() {
  for (const auto& entry : slots_) {
    if (const auto slot = entry.lock(); slot && slot->close_websocket) slot->close_websocket();
  }
}

bool ConnectionTable::evict_connection() {
  std::map<std::string, size_t> connection_counts;
  for (const auto& entry : slots_) {
    if (const auto slot = entry.lock(); slot->close_connection) ++connection_counts[slot->client_address];
  }
  if (connection_counts.empty()) return false;
  const auto evicted_entry = std::ranges::max_element(slots_, {}, [&](const auto& entry) {
    const auto slot = entry.lock();
    return slot->close_connection ? connection_counts[slot->client_address] : 0;
  });
  evicted_entry->lock()->close_connection();
  slots_.erase(evicted_entry);
  return true;
}

}  // namespace viewcast
