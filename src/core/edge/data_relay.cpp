#include "core/edge/data_relay.h"

#include <algorithm>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr size_t kMaxEpochCount = 4 * kMaxDataTrackCount;

}  // namespace

bool DataRelay::receive_child_request(PeerId child, ByteSpan bytes) {
  const auto request = decode_message<DataRequest>(bytes);
  const auto is_valid_pattern = [](const std::string& name) { return name == kDataWildcard || is_valid_name(name); };
  if (!request || std::max(request->tracks.size(), request->patterns.size()) > kMaxDataTrackCount ||
      !std::ranges::all_of(request->tracks, is_valid_name, &DataTrackId::name) ||
      !std::ranges::all_of(request->patterns, is_valid_pattern, &DataTrackId::name)) {
    return false;
  }
  children_[child] = {.tracks = {request->tracks.begin(), request->tracks.end()},
                      .patterns = {request->patterns.begin(), request->patterns.end()}};
  return true;
}

DataRequest DataRelay::make_request(const AudienceDemand& viewers) const {
  SharedDataRequest::RequestCounts tracks = viewers.data_tracks;
  SharedDataRequest::RequestCounts patterns = viewers.data_patterns;
  for (const auto& [child, request] : children_) {
    if (!feed_.is_fed(child)) continue;
    for (const DataTrackId& track : request.tracks) ++tracks[track];
    for (const DataTrackId& pattern : request.patterns) ++patterns[pattern];
  }
  return shared_request_.make_request(tracks, patterns);
}

CaptureStamp DataRelay::translate_packet(PeerId parent, DataPacket& packet) const {
  CaptureStamp stamp = translate_capture(packet, transport_, parent);
  stamp.clock_id = clock_id_;
  packet.capture_time = stamp.capture_time;
  packet.clock_error = stamp.clock_error;
  return stamp;
}

bool DataRelay::record_packet(TimePoint now, const DataPacket& packet) {
  const std::pair key(packet.track, packet.epoch);
  if (epochs_.size() == kMaxEpochCount && !epochs_.contains(key))
    epochs_.erase(std::ranges::min_element(epochs_, {}, [](const auto& entry) { return entry.second.receive_time; }));
  Epoch& epoch = epochs_[key];
  if (!epoch.window.is_acceptable(packet.packet_number)) return false;
  epoch.window.record_number(packet.packet_number);
  epoch.receive_time = now;
  return true;
}

std::optional<LastHopInput> DataRelay::receive_packet(TimePoint now, PeerId parent, DataPacket packet) {
  if (packet.is_private || !record_packet(now, packet)) return std::nullopt;
  const CaptureStamp stamp = translate_packet(parent, packet);
  // The count states what the sender has received, and this edge may lack packets that its parent has.
  packet.preceding_packet_count = 0;
  for (const auto& [child, request] : children_) {
    if (feed_.is_fed(child) &&
        (request.tracks.contains(packet.track) || matches_data_pattern(request.patterns, packet.track)))
      transport_.send_event(now, child, Topic::kDataPacket, encode_message(packet));
  }
  return make_shared_packet(std::move(packet), stamp);
}

std::optional<LastHopInput> DataRelay::receive_repair(TimePoint now, PeerId parent, DataRepair repair) {
  if (repair.return_path.empty() || (repair.packet && repair.packet->is_private)) return std::nullopt;
  const CaptureStamp stamp = repair.packet ? translate_packet(parent, *repair.packet) : CaptureStamp();
  if (repair.return_path.size() == 1) return UpstreamRepair{.repair = std::move(repair), .stamp = stamp};
  const PeerId child = repair.return_path.back();
  repair.return_path.pop_back();
  if (feed_.is_fed(child))
    transport_.send_event(now, child, Topic::kDataRepair, encode_message(repair), /*is_redundant=*/false);
  return std::nullopt;
}

}  // namespace viewcast
