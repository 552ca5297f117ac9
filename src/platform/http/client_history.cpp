#include "platform/http/client_history.h"

#include <utility>

namespace viewcast {

void ClientHistory::set_handshake_kind(TimePoint now, const std::string& client_address, BackgroundKind kind) {
  const std::scoped_lock lock(mutex_);
  expire_generations(now);
  previous_kinds_.erase(client_address);
  if (kind == BackgroundKind::kFirstStep) {
    current_kinds_.erase(client_address);
  } else {
    current_kinds_.insert_or_assign(client_address, kind);
  }
}

BackgroundKind ClientHistory::get_handshake_kind(TimePoint now, const std::string& client_address) {
  const std::scoped_lock lock(mutex_);
  expire_generations(now);
  for (const auto* kinds : {&current_kinds_, &previous_kinds_}) {
    if (const auto entry = kinds->find(client_address); entry != kinds->end()) return entry->second;
  }
  return BackgroundKind::kFirstStep;
}

void ClientHistory::expire_generations(TimePoint now) {
  if (now < generation_time_ + kGenerationDuration && current_kinds_.size() < kMaxGenerationSize) return;
  previous_kinds_ = std::exchange(current_kinds_, {});
  if (now >= generation_time_ + (2 * kGenerationDuration)) previous_kinds_.clear();
  generation_time_ = now;
}

}  // namespace viewcast
