// The ranges within which the fields of messages and snapshots must lie, so that no arithmetic on them overflows.
#pragma once

#include <algorithm>

#include "core/forest/messages.h"

namespace viewcast {

bool is_valid(const TreePosition& position);
bool is_valid(const Request& request);
bool is_valid(const Referral& referral);
bool is_valid(const Answer& answer);
bool is_valid(const TrackValue& value);
bool is_valid(const Quote& quote);
bool is_valid(const AdvertEntry& entry);
bool is_valid(const Route& route);
bool is_valid(const StreamDescription& stream);
bool is_valid(const SiteCatalog& catalog);

template <typename T>
bool are_valid(const std::vector<T>& items, size_t max_count = kMaxTracksPerMessage) {
  return items.size() <= max_count && std::ranges::all_of(items, [](const T& item) { return is_valid(item); });
}

// Gives an answer of a later version its nearest safe meaning: a refusal, which always has a known reason.
void normalize_answer(Answer& answer);

}  // namespace viewcast
