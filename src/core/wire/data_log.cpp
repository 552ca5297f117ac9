#include "core/wire/data_log.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/error.h"

namespace viewcast {
namespace {

// The most by which the skews that the hops of a route have estimated are wrong, in total. Each hop translates a
// capture time with its present estimate, so the error of a resent packet grows with its age.
constexpr double kMaxRouteSkewError = PeerClockBound::kMaxSkewError * (kMaxDataHopCount + 2);
// Between sites, a translated capture time can be early because of asymmetric routes. clock_error omits that.
constexpr Duration kMaxRouteAsymmetry = 1s;
// A backlog that has waited for this long is renewed in the logs toward the publisher too.
constexpr Duration kRenewalAge = kDataLogDuration / 8;

}  // namespace

void DataLog::add_packet(TimePoint now, const DataPacket& packet) {
  if (!packets_.try_emplace({packet.sequence, packet.fragment_index}, Entry{packet, now + kDataLogDuration}).second)
    return;
  byte_count_ += get_memory_size(packet);
  while (byte_count_ > kMaxByteCount) remove_oldest_packet();
}

void DataLog::remove_expired_packets(TimePoint now) {
  while (!packets_.empty() && packets_.begin()->second.expiry_time < now) remove_oldest_packet();
}

void DataLog::remove_oldest_packet() {
  VIEWCAST_ASSERT(!packets_.empty());
  byte_count_ -= get_memory_size(packets_.begin()->second.packet);
  packets_.erase(packets_.begin());
}

std::vector<DataRepair> DataLog::answer_request(TimePoint now, DataRepairRequest& request) {
  std::vector<DataRepair> answers;
  if (request.subscription_age) {
    const uint64_t sequence = find_first_sequence_since(now - *request.subscription_age);
    // Without its predecessor, the log cannot tell whether this message is the subscription's first.
    if (sequence == 1 || find_packet(sequence - 1) != nullptr) {
      answers.push_back(make_gap_repair(request, 1, sequence, DataGapReason::kBeforeSubscription));
      request.subscription_age.reset();
    }
  }
  const auto is_withheld = [&](uint64_t sequence) {
    const DataPacket* packet = find_packet(sequence);
    return request.is_from_outside && packet != nullptr && packet->is_private;
  };
  uint64_t gap_end_sequence = 0;
  for (MissingDataMessage& message : std::exchange(request.messages, {})) {
    bool needs_renewal = false;
    // If the log lacks the message, the subscriber needs the later ones once it has that one or a gap.
    if (const auto entry = packets_.lower_bound({message.sequence, 0}); entry != packets_.end()) {
      needs_renewal = entry->second.expiry_time + kRenewalAge < now + kDataLogDuration;
      entry->second.expiry_time = now + kDataLogDuration;
    }
    if (message.received_fragment_mask == UINT16_MAX) {
      request.messages.push_back(message);
      continue;
    }
    if (message.sequence < gap_end_sequence || answers.size() >= kMaxAnswerCount) continue;
    gap_end_sequence = message.sequence;
    while (is_withheld(gap_end_sequence)) ++gap_end_sequence;
    if (gap_end_sequence > message.sequence) {
      answers.push_back(make_gap_repair(request, message.sequence, gap_end_sequence, DataGapReason::kWithheld));
    } else if (!append_fragments(request, message, answers)) {
      request.messages.push_back(message);
    } else if (needs_renewal && request.messages.empty()) {
      // This log may lack later messages, which the others must keep until they are requested.
      request.messages.push_back({.sequence = message.sequence, .received_fragment_mask = UINT16_MAX});
    }
  }
  for (DataRepair& answer : answers) {
    if (std::optional<DataPacket>& packet = answer.packet) {
      const Duration drift = from_seconds(std::max(0.0, to_seconds(now - packet->capture_time)) * kMaxRouteSkewError);
      packet->clock_error = std::min(packet->clock_error + drift, kMaxClockError);
    }
  }
  return answers;
}

bool DataLog::append_fragments(const DataRepairRequest& request, MissingDataMessage& message,
                               std::vector<DataRepair>& answers) const {
  const auto end = packets_.lower_bound({message.sequence + 1, 0});
  for (auto entry = packets_.lower_bound({message.sequence, 0}); entry != end; ++entry) {
    const DataPacket& packet = entry->second.packet;
    const auto fragment_bit = static_cast<uint16_t>(1U << packet.fragment_index);
    if ((message.received_fragment_mask & fragment_bit) != 0) continue;
    answers.push_back({.return_path = request.return_path, .packet = packet});
    message.received_fragment_mask |= fragment_bit;
    if (std::popcount(message.received_fragment_mask) >= packet.fragment_count) return true;
  }
  return false;
}

const DataPacket* DataLog::find_packet(uint64_t sequence) const {
  const auto entry = packets_.lower_bound({sequence, 0});
  return entry != packets_.end() && entry->second.packet.sequence == sequence ? &entry->second.packet : nullptr;
}

uint64_t DataLog::find_sequence_after(uint64_t sequence) const {
  const auto entry = packets_.lower_bound({sequence + 1, 0});
  return entry != packets_.end() ? entry->second.packet.sequence : kMaxDataSequence;
}

uint64_t DataLog::find_first_sequence_since(TimePoint capture_time) const {
  const auto entry = std::ranges::find_if(packets_, [&](const auto& other) {
    const auto& [packet, expiry_time] = other.second;
    const TimePoint stated_time = packet.capture_time + packet.clock_error;
    // No packet is added or requested before its capture.
    return std::clamp(expiry_time - kDataLogDuration, stated_time, stated_time + kMaxRouteAsymmetry) >= capture_time;
  });
  return entry != packets_.end() ? entry->second.packet.sequence : kMaxDataSequence;
}

}  // namespace viewcast
