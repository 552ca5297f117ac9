// Decides when the host writes the DataEpochTable to its disk, and tells which revision is there.
//
// A publisher's exit and a page's command are written at once, because only the gateways then know of the messages.
// So is a message after a silence. Other changes are written once in kWriteInterval, and the records then state that
// messages may be missing.
#pragma once

#include "core/data_tracks/data_epoch_table.h"

namespace viewcast {

class DataEpochStore {
 public:
  static constexpr Duration kWriteInterval = 1s;

  explicit DataEpochStore(const DataEpochTable& table) : table_(table) {}

  // Until this call, no host writes, and every revision counts as written.
  void enable_writes() { written_revision_ = 0; }
  // The table's present revision is written without waiting for kWriteInterval.
  void request_write() { requested_revision_ = table_.get_revision(); }
  // The host writes each result durably, and then calls finish_write, also after a failure. It gets no other meanwhile.
  std::optional<std::vector<DataEpochRecord>> start_write(TimePoint now);
  void finish_write() { written_revision_ = started_revision_; }

  [[nodiscard]] uint64_t get_written_revision() const { return written_revision_; }

 private:
  const DataEpochTable& table_;
  uint64_t requested_revision_ = 0;
  uint64_t started_revision_ = 0;
  uint64_t written_revision_ = UINT64_MAX;
  TimePoint start_time_ = kDistantPast;  // Of the last write.
};

}  // namespace viewcast
