#include "core/wire/data_repair_messages.h"

#include <algorithm>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

// One for each gateway of the longest route.
constexpr size_t kMaxReturnPathLength = kMaxDataHopCount + kMaxProxyHopCount + 1;

}  // namespace

DataRepair make_gap_repair(const DataRepairRequest& request, uint64_t first_sequence, uint64_t end_sequence,
                           DataGapReason reason) {
  const Duration min_age = reason == DataGapReason::kBeforeSubscription ? request.subscription_age.value_or(0us) : 0us;
  return {.return_path = request.return_path,
          .gap = DataGap{request.track, request.epoch, first_sequence, end_sequence, reason, min_age}};
}

std::optional<DataRepairRequest> parse_repair_request(ByteSpan bytes) {
  std::optional<DataRepairRequest> request = decode_message<DataRepairRequest>(bytes);
  if (!request) return std::nullopt;
  const Duration age = request->subscription_age.value_or(0us);
  const auto has_valid_sequence = [](const MissingDataMessage& message) {
    return message.sequence > 0 && message.sequence < kMaxDataSequence;
  };
  const bool is_valid = is_valid_name(request->track.name) && age >= 0us && is_valid_clock_value(age) &&
                        request->messages.size() <= kMaxRequestedMessageCount &&
                        std::ranges::all_of(request->messages, has_valid_sequence) &&
                        request->return_path.size() <= kMaxReturnPathLength;
  return is_valid ? request : std::nullopt;
}

std::optional<DataRepair> parse_repair(ByteSpan bytes) {
  std::optional<DataRepair> repair = decode_message<DataRepair>(bytes);
  if (!repair || repair->return_path.size() > kMaxReturnPathLength) return std::nullopt;
  const std::optional<DataPacket>& packet = repair->packet;
  const std::optional<DataGap>& gap = repair->gap;
  const bool is_valid_packet = packet && !gap && packet->is_valid() && packet->sequence > 0;
  const bool is_valid_gap = gap && !packet && is_valid_name(gap->track.name) &&
                            gap->first_sequence <= gap->end_sequence && gap->end_sequence <= kMaxDataSequence &&
                            gap->first_sequence > 0 && gap->reason <= DataGapReason::kWithheld &&
                            is_valid_clock_value(gap->min_age);
  return is_valid_packet || is_valid_gap ? repair : std::nullopt;
}

}  // namespace viewcast
