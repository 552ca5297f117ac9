#include "platform/http/connection_table.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <unordered_map>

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
  std::erase_if(selected_slots_, [](const auto& entry) { return entry.expired() || !entry.lock()->close_connection; });
  if (selected_slots_.empty()) select_evicted_slots();
  if (selected_slots_.empty()) return false;
  const std::shared_ptr<ConnectionSlot> slot = selected_slots_.back().lock();
  selected_slots_.pop_back();
  slots_.erase(std::ranges::find_if(
      slots_, [&](const auto& entry) { return !entry.owner_before(slot) && !slot.owner_before(entry); }));
  slot->close_connection();
  return true;
}

void ConnectionTable::select_evicted_slots() {
  constexpr size_t kSlotsPerSelectedSlot = 32;
  // Each has the number of connections that its address has when it is that address's oldest.
  std::vector<std::pair<size_t, std::weak_ptr<ConnectionSlot>>> candidates;
  std::unordered_map<std::string, size_t> connection_counts;
  for (const auto& entry : std::views::reverse(slots_)) {
    if (const auto slot = entry.lock(); slot->close_connection)
      candidates.emplace_back(++connection_counts[slot->client_address], entry);
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });
  const size_t selected_count = std::min(candidates.size(), 1 + (max_connection_count_ / kSlotsPerSelectedSlot));
  for (const auto& [count, entry] : std::span(candidates).last(selected_count)) selected_slots_.push_back(entry);
}

}  // namespace viewcast
