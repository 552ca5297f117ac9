// What the publisher of a data track has published, from which it answers every DataRepairRequest.
// The DataLog has the recent messages, and the DataSummary describes the older ones.
#pragma once

#include "core/wire/data_log.h"
#include "core/wire/data_summary.h"

namespace viewcast {

class DataHistory {
 public:
  // Call it for every fragment of every message, in order.
  void add_packet(TimePoint now, const DataPacket& packet);
  void remove_expired_packets(TimePoint now) { log_.remove_expired_packets(now); }
  // Ignores the sequence numbers that have not been published.
  [[nodiscard]] std::vector<DataRepair> answer_request(TimePoint now, DataRepairRequest request);

 private:
  DataLog log_;
  DataSummary summary_;
};

}  // namespace viewcast
