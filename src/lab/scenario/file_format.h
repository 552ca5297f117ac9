// The names and limits of scenario file fields that the reader and the writer share.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "lab/scenario/scenario.h"
#include "platform/files/json_field.h"

namespace viewcast::scenario {

inline constexpr int kFormatVersion = 1;

inline constexpr NumberRange kTimeRangeS{0, 1e6};
inline constexpr NumberRange kDurationRangeS{0.1, 1e6};
inline constexpr NumberRange kRateRangeMbps{0.001, 1e6};
inline constexpr NumberRange kRateScaleRange{1e-4, 100};
inline constexpr NumberRange kDelayRangeMs{0, 10000};
inline constexpr NumberRange kPercentRange{0, 100};
inline constexpr NumberRange kClockOffsetRangeMs{-500000, 500000};
inline constexpr NumberRange kSkewRangePpm{-10000, 10000};
inline constexpr NumberRange kPhaseRangeMs{-1000, 1000};
inline constexpr NumberRange kFrameRateRange{1, 240};

struct LinkField {
  std::string_view key;
  double LinkSettings::* member;
  NumberRange range;
};

inline constexpr std::array<LinkField, 9> kLinkFields{{
    {"mbps", &LinkSettings::mbps, {0, kRateRangeMbps.maximum}},
    {"delay_ms", &LinkSettings::delay_ms, kDelayRangeMs},
    {"jitter_ms", &LinkSettings::jitter_ms, kDelayRangeMs},
    {"loss_percent", &LinkSettings::loss_percent, kPercentRange},
    {"loss_burst_packets", &LinkSettings::loss_burst_packets, {1, 10000}},
    {"reorder_percent", &LinkSettings::reorder_percent, kPercentRange},
    {"duplicate_percent", &LinkSettings::duplicate_percent, kPercentRange},
    {"corrupt_percent", &LinkSettings::corrupt_percent, kPercentRange},
    {"mtu", &LinkSettings::mtu, {576, 65535}},
}};

// Indexed by Signal.
inline constexpr std::array<std::string_view, 3> kSignalNames{"SIGKILL", "SIGTERM", "SIGSTOP"};
// Indexed by CutGateway::Peers and CutGateway::Direction.
inline constexpr std::array<std::string_view, 4> kCutPeerNames{"clients", "cameras", "viewers", "sites"};
inline constexpr std::array<std::string_view, 3> kCutDirectionNames{"both", "outgoing", "incoming"};
// Indexed by SyncScope.
inline constexpr std::array<std::string_view, 3> kSyncScopeNames{"space", "site", "independent"};
inline constexpr std::array<std::string_view, 2> kSiteRoleNames{"gateway", "edge"};

// Returns the index in `names` of the value of `field`. Throws InputError.
size_t read_name_index(const JsonField& field, std::span<const std::string_view> names);

template <typename Enumeration>
std::optional<Enumeration> find_enumerator(const JsonField& object, std::string_view key,
                                           std::span<const std::string_view> names) {
  const auto field = object.find_member(key);
  if (!field) return std::nullopt;
  return static_cast<Enumeration>(read_name_index(*field, names));
}

// Readers of the fields that occur both in events and elsewhere. They throw InputError.
size_t read_site_index(const JsonField& field, const Scenario& scenario);
std::array<size_t, 2> read_site_pair(const JsonField& field, const Scenario& scenario);
std::string read_stream_name(const JsonField& field, const Scenario& scenario);
LinkChange read_link_change(const JsonField& object);
HostSettings read_host_settings(const JsonField& object);
Event read_event(const JsonField& object, const Scenario& scenario);

}  // namespace viewcast::scenario
