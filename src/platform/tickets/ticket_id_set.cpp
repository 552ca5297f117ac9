#include "platform/tickets/ticket_id_set.h"

#include <algorithm>

namespace viewcast {

TicketIdSet::TicketIdSet(std::vector<std::string> ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  auto storage = std::make_shared<Storage>();
  for (const std::string& id : ids) storage->text += id;
  storage->ids.reserve(ids.size());
  std::string_view text = storage->text;
  for (const std::string& id : ids) {
    storage->ids.push_back(text.substr(0, id.size()));
    text.remove_prefix(id.size());
  }
  storage_ = std::move(storage);
}

bool TicketIdSet::contains(std::string_view id) const {
  return std::ranges::binary_search(storage_->ids, id);
}

}  // namespace viewcast
