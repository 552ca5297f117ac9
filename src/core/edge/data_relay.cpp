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

void DataRelay::translate_packet(PeerId parent, DataPacket& packet) const {
  const CaptureStamp stamp = translate_capture(packet, transport_, parent);
  packet.capture_time = stamp.capture_time;
  packet.clock_error = stamp.clock_error;
}

CaptureStamp DataRelay::make_stamp(const DataPacket& packet) const {
  return {.clock_id = clock_id_, .capture_time = packet.capture_time, .clock_error = packet.clock_error};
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
  translate_packet(parent, packet);
  // The count states what the sender has received, and this edge may lack packets that its parent has.
  packet.preceding_packet_count = 0;
  cache_.add_packet(now, packet);
  for (const auto& [child, request] : children_) {
    if (feed_.is_fed(child) &&
        (request.tracks.contains(packet.track) || matches_data_pattern(request.patterns, packet.track)))
      transport_.send_event(now, child, Topic::kDataPacket, encode_message(packet));
  }
  const CaptureStamp stamp = make_stamp(packet);
  return make_shared_packet(std::move(packet), stamp);
}

std::vector<UpstreamRepair> DataRelay::receive_repair(TimePoint now, PeerId parent, DataRepair repair) {
  if (repair.return_path.empty() || (repair.packet && repair.packet->is_private)) return {};
  if (repair.gap) cache_.trim_gap(*repair.gap);
  if (repair.packet) {
    translate_packet(parent, *repair.packet);
    cache_.add_packet(now, *repair.packet);
  }
  return return_repairs(now, merger_.distribute_repair(std::move(repair)));
}

std::vector<UpstreamRepair> DataRelay::receive_repair_request(TimePoint now, PeerId parent, DataRepairRequest request) {
  std::vector<DataRepair> repairs = cache_.answer_request(now, request);
  merger_.merge_request(now, request);
  if (!request.is_answered())
    transport_.send_event(now, parent, Topic::kDataRepairRequest, encode_message(request), /*is_redundant=*/false);
  return return_repairs(now, std::move(repairs));
}

std::vector<UpstreamRepair> DataRelay::return_repairs(TimePoint now, std::vector<DataRepair> repairs) {
  std::vector<UpstreamRepair> session_repairs;
  for (DataRepair& repair : repairs) {
    if (repair.return_path.size() == 1) {
      const CaptureStamp stamp = repair.packet ? make_stamp(*repair.packet) : CaptureStamp();
      session_repairs.push_back({.repair = std::move(repair), .stamp = stamp});
      continue;
    }
    const PeerId child = repair.return_path.back();
    repair.return_path.pop_back();
    if (feed_.is_fed(child))
      transport_.send_event(now, child, Topic::kDataRepair, encode_message(repair), /*is_redundant=*/false);
  }
  return session_repairs;
}

void DataRelay::remove_expired_packets(TimePoint now) {
  cache_.remove_expired_packets(now);
  merger_.remove_expired_requests(now);
}

}  // namespace viewcast
