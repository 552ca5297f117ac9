#include "core/wire/time_reference.h"

#include <algorithm>
#include <cmath>

#include "core/wire/codec.h"

namespace viewcast {

bool TimeReference::is_valid() const {
  return is_valid_clock_error(error) && std::abs(skew) <= kMaxClockSkew && is_valid_clock_value(offset) &&
         is_valid_clock_value(time.time_since_epoch());
}

std::optional<ReferenceStamp> TimeReference::make_stamp(const CaptureStamp& site_stamp) const {
  if (!is_trusted()) return std::nullopt;
  return ReferenceStamp{
      .capture_time = site_stamp.capture_time.time_since_epoch() + get_offset(site_stamp.capture_time),
      .reference_error = error,
      .hop_error = site_stamp.clock_error};
}

bool PeerClockBound::is_valid() const {
  return clock_id != 0 && TimeReference{.time = peer_time, .offset = offset, .skew = skew, .error = error}.is_valid();
}

TimeInterval PeerClockBound::translate_stamp(const CaptureStamp& stamp) const {
  const double age_s = to_seconds(stamp.capture_time - peer_time);
  return TimeInterval::from_middle(
      stamp.capture_time.time_since_epoch() + offset + from_seconds(age_s * static_cast<double>(skew)),
      stamp.clock_error + error + from_seconds(std::abs(age_s) * kMaxSkewError));
}

void GatewayReferences::receive_reference(PeerId gateway, ByteSpan message) {
  auto clock = decode_message<GatewayClock>(message);
  if (!clock || !clock->reference.is_valid() || !std::ranges::all_of(clock->peer_clocks, &PeerClockBound::is_valid) ||
      !is_valid_clock_value(clock->reference_correction.value_or(0us))) {
    return remove_gateway(gateway);
  }
  clocks_[gateway] = std::move(*clock);
}

const TimeReference* GatewayReferences::find_reference(PeerId gateway) const {
  const auto entry = clocks_.find(gateway);
  return entry != clocks_.end() && entry->second.reference.is_trusted() ? &entry->second.reference : nullptr;
}

const PeerClockBound* GatewayReferences::find_peer_clock(PeerId gateway, uint32_t clock_id) const {
  const auto entry = clocks_.find(gateway);
  if (entry == clocks_.end()) return nullptr;
  const auto bound = std::ranges::find(entry->second.peer_clocks, clock_id, &PeerClockBound::clock_id);
  return bound == entry->second.peer_clocks.end() ? nullptr : &*bound;
}

std::optional<Duration> GatewayReferences::find_reference_correction(PeerId gateway) const {
  const auto entry = clocks_.find(gateway);
  return entry == clocks_.end() ? std::nullopt : entry->second.reference_correction;
}

std::optional<ReferenceStamp> GatewayReferences::make_stamp(PeerId gateway, const CaptureStamp& site_stamp) const {
  const TimeReference* reference = find_reference(gateway);
  if (reference == nullptr || site_stamp.clock_id == 0) return std::nullopt;
  return reference->make_stamp(site_stamp);
}

}  // namespace viewcast
