#include "core/wire/data_messages.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// The headers of IPv6, UDP, the session, the event and the DataPacket, apart from the track's name.
constexpr size_t kPacketOverhead = 128;
constexpr size_t kMaxIdleReportSize = 16;

std::optional<std::string> find_range_error(const char* name, uint32_t value, uint32_t max_value) {
  if (value >= 1 && value <= max_value) return std::nullopt;
  return std::string(name) + " = " + std::to_string(value) + " is not in [1, " + std::to_string(max_value) + "]";
}

bool is_valid_route(const DataRoute& route) {
  const auto is_valid_epoch = [&route](const EndedDataEpoch& epoch) {
    return epoch.is_valid() && epoch.descriptor.get_id() == route.descriptor.get_id();
  };
  return !route.descriptor.find_error() && is_valid_clock_error(route.delay) && route.path.size() <= kMaxDataHopCount &&
         is_valid_clock_error(route.backup_delay) && route.backup_path.size() <= kMaxDataHopCount &&
         route.ended_epochs.size() <= kMaxEndedEpochCount && std::ranges::all_of(route.ended_epochs, is_valid_epoch) &&
         (!route.merged_epoch ||
          (is_valid_epoch(route.merged_epoch->epoch) && route.merged_epoch->newest_last_sequence < kMaxDataSequence));
}

}  // namespace

DataTrackId make_data_track_id(std::string_view site_name, std::string_view track_name) {
  DataTrackId id{.site = make_site_id(site_name), .name = std::string(track_name)};
  for (char& letter : id.name) {
    if (letter >= 'A' && letter <= 'Z') letter = static_cast<char>(letter - 'A' + 'a');
  }
  return id;
}

bool has_valid_names(std::span<const DataTrackId> tracks) {
  return std::ranges::all_of(tracks, is_valid_name, &DataTrackId::name);
}

bool matches_data_pattern(const std::set<DataTrackId>& patterns, const DataTrackId& track) {
  return std::ranges::any_of(std::array{track.site, SiteId::kNone}, [&](SiteId site) {
    return patterns.contains({site, track.name}) || patterns.contains({site, std::string(kDataWildcard)});
  });
}

std::optional<std::string> DataTrackDescriptor::find_error() const {
  if (!is_valid_name(site_name) || !is_valid_name(name)) return "the track's name is not of the form SITE/NAME";
  if (!format.empty() && !is_valid_name(format)) return "format must be up to 63 letters, digits, '-', '_' or '.'";
  if (auto error = find_range_error("bits_per_second", bits_per_second, kMaxDataBitsPerSecond)) return error;
  return find_range_error("messages_per_second", messages_per_second, kMaxDataMessagesPerSecond);
}

BitRate DataTrackDescriptor::get_wire_rate() const {
  const double packets_per_second = messages_per_second + (bits_per_second / 8.0 / kDataFragmentSize);
  return BitRate::from_bps(bits_per_second +
                           (packets_per_second * 8 * static_cast<double>(get_data_wire_size(name, 0))));
}

BitRate DataTrackDescriptor::get_allocated_rate() const {
  const auto report_size = static_cast<double>(get_data_wire_size(name, kMaxIdleReportSize));
  return get_wire_rate() + BitRate::from_bps(8 * report_size / to_seconds(kIdleReportInterval));
}

size_t get_data_wire_size(std::string_view track_name, size_t payload_size) {
  return payload_size + (count_data_fragments(payload_size) * (kPacketOverhead + track_name.size()));
}

bool charge_data_bytes(LeakyBucket& bucket, TimePoint now, size_t wire_size, BitRate rate, Duration max_burst) {
  if (bucket.get_backlog(now) > max_burst) return false;
  bucket.add_cost(now, rate.get_transfer_time(static_cast<double>(wire_size)));
  return true;
}

bool DataPacket::is_valid() const {
  const bool has_valid_stamp = !reference_stamp || (is_valid_clock_value(reference_stamp->capture_time) &&
                                                    is_valid_clock_error(reference_stamp->reference_error) &&
                                                    is_valid_clock_error(reference_stamp->hop_error));
  const bool has_valid_site_stamp =
      is_valid_clock_value(site_stamp.capture_time.time_since_epoch()) && is_valid_clock_error(site_stamp.clock_error);
  return has_valid_stamp && has_valid_site_stamp && is_valid_name(track.name) && packet_number < UINT64_MAX / 2 &&
         sequence < kMaxDataSequence && fragment_index < fragment_count && fragment_index <= packet_number &&
         preceding_packet_count <= packet_number && fragment_count <= kMaxDataFragmentCount &&
         is_valid_clock_value(capture_time.time_since_epoch()) && is_valid_clock_error(clock_error) &&
         payload.size() <= kDataFragmentSize &&
         (fragment_index * kDataFragmentSize) + payload.size() <= kMaxDataMessageSize;
}

std::optional<DataPacket> parse_data_packet(ByteSpan bytes) {
  std::optional<DataPacket> packet = decode_message<DataPacket>(bytes);
  if (packet && !packet->is_valid()) packet.reset();
  return packet;
}

std::vector<DataPacket> split_data_message(const DataPacket& header, ByteSpan payload) {
  std::vector<DataPacket> packets(count_data_fragments(payload.size()), header);
  for (uint8_t index = 0; DataPacket & packet : packets) {
    const ByteSpan fragment = payload.first(std::min(payload.size(), kDataFragmentSize));
    payload = payload.subspan(fragment.size());
    packet.fragment_index = index++;
    packet.fragment_count = static_cast<uint8_t>(packets.size());
    packet.payload.assign(fragment.begin(), fragment.end());
  }
  return packets;
}

DataPacket make_idle_report(uint64_t last_sequence, Duration max_publish_delay) {
  return {.fragment_count = 2, .payload = encode_message(IdleReportPayload{last_sequence, max_publish_delay})};
}

std::optional<IdleReportPayload> parse_idle_report(const DataPacket& packet) {
  if (packet.sequence != 0 || packet.fragment_count != 2 || packet.payload.size() > kMaxIdleReportSize)
    return std::nullopt;
  const auto payload = decode_message<IdleReportPayload>(packet.payload);
  const bool is_valid = payload && payload->last_sequence < kMaxDataSequence && payload->max_publish_delay >= 0us &&
                        is_valid_clock_value(payload->max_publish_delay);
  return is_valid ? payload : std::nullopt;
}

bool DataReceipt::has_number(uint64_t number) const {
  return number < next_number &&
         std::ranges::none_of(
             gaps, [number](const Gap& gap) { return number >= gap.first_number && number < gap.end_number; });
}

void DataReceipt::record_number(uint64_t number) {
  if (number >= next_number) {
    gaps.push_back({next_number, number});
    next_number = number + 1;
  } else {
    const auto gap = std::ranges::upper_bound(gaps, number, {}, &Gap::end_number);
    gaps.insert(gap, Gap{std::exchange(gap->first_number, number + 1), number});
  }
  std::erase_if(gaps, [](const Gap& gap) { return gap.first_number == gap.end_number; });
  if (gaps.size() > kMaxGapCount) gaps.erase(gaps.begin());
}

ByteVector encode_message(const DataCatalog& catalog) {
  ByteVector bytes = encode_message<DataCatalog>(catalog);
  if (catalog.absent_sites.empty()) {
    VIEWCAST_ASSERT(bytes.back() == 0);  // The number of elements.
    bytes.pop_back();
  }
  return bytes;
}

std::optional<DataCatalog> parse_data_catalog(ByteSpan bytes) {
  std::optional<DataCatalog> catalog = decode_message<DataCatalog>(bytes);
  if (!catalog || std::max(catalog->routes.size(), catalog->ended_routes.size()) > kMaxDataTrackCount ||
      !std::ranges::all_of(catalog->routes, is_valid_route) ||
      !std::ranges::all_of(catalog->ended_routes, is_valid_route))
    return std::nullopt;
  const auto is_invalid = [](const std::string& name) { return !name.empty() && !is_valid_name(name); };
  for (const std::vector<std::string>* names : {&catalog->unreachable_site_names, &catalog->silent_site_names}) {
    if (names->size() > kMaxUnreachableSiteCount || std::ranges::any_of(*names, is_invalid)) return std::nullopt;
  }
  if (catalog->absent_sites.size() > kMaxUnreachableSiteCount ||
      !std::ranges::all_of(catalog->absent_sites, is_valid_name, &AbsentSite::site_name))
    return std::nullopt;
  for (DataRoute& route : catalog->routes) {
    if (route.state > DataTrackState::kOffAir) route.state = DataTrackState::kUnreachable;
  }
  return catalog;
}

}  // namespace viewcast
