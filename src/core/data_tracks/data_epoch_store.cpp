#include "core/data_tracks/data_epoch_store.h"

#include <algorithm>

namespace viewcast {

std::optional<std::vector<DataEpochRecord>> DataEpochStore::start_write(TimePoint now) {
  if (written_revision_ != started_revision_ || written_revision_ == table_.get_revision()) return std::nullopt;
  if (std::max(requested_revision_, table_.get_urgent_revision()) <= written_revision_ &&
      now < start_time_ + kWriteInterval)
    return std::nullopt;
  started_revision_ = table_.get_revision();
  start_time_ = now;
  return table_.list_records();
}

}  // namespace viewcast
