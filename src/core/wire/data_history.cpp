#include "core/wire/data_history.h"

#include "core/base/error.h"

namespace viewcast {

void DataHistory::add_packet(TimePoint now, const DataPacket& packet) {
  log_.add_packet(now, packet);
  VIEWCAST_ASSERT(packet.sequence == summary_.get_last_sequence() + (packet.fragment_index == 0 ? 1 : 0));
  summary_.add_packet(packet);
}

std::vector<DataRepair> DataHistory::answer_request(TimePoint now, DataRepairRequest request) {
  std::vector<DataRepair> answers = log_.answer_request(now, request);
  if (request.subscription_age) {
    const uint64_t sequence = summary_.find_start(now - *request.subscription_age).sequence;
    answers.push_back(make_gap_repair(request, 1, sequence, DataGapReason::kBeforeSubscription));
  }
  uint64_t gap_end_sequence = 0;
  for (const MissingDataMessage& message : request.messages) {
    if (message.received_fragment_mask == UINT16_MAX) continue;
    if (message.sequence < gap_end_sequence || message.sequence > summary_.get_last_sequence()) continue;
    const uint64_t end_sequence = log_.find_sequence_after(message.sequence);
    DataGap& gap = answers.emplace_back(make_gap_repair(request, message.sequence, end_sequence, DataGapReason::kLost))
                       .gap.value();
    summary_.classify_gap(gap, request.is_from_outside);
    gap_end_sequence = gap.end_sequence;
  }
  return answers;
}

}  // namespace viewcast
