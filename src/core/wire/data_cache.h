// The logs of all tracks that pass through a gateway or an edge, within one memory limit.
#pragma once

#include <map>

#include "core/wire/data_log.h"

namespace viewcast {

class DataCache {
 public:
  // Ignores an idle report. The packet must be authorized, and its capture time must be on this process's clock.
  void add_packet(TimePoint now, const DataPacket& packet);
  void remove_expired_packets(TimePoint now);

  // As in DataLog.
  [[nodiscard]] std::vector<DataRepair> answer_request(TimePoint now, DataRepairRequest& request);
  // Ends a lost gap at the next message that the cache has.
  void trim_gap(DataGap& gap) const;

 private:
  std::map<std::pair<DataTrackId, uint32_t>, DataLog> logs_;  // By track and epoch.
  size_t byte_count_ = 0;                                     // Of all logs.
};

}  // namespace viewcast
