// Three requests of chronyd's monitoring protocol, version 6, and their replies. chronyd answers them on UDP port 323
// of the loopback interface by default, to any user. "chronyd's time" is the wall clock plus
// ChronyTracking::correction.
#pragma once

#include <array>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast {

// chronyd answers only a request that is at least as long as its reply.
using ChronyPacket = std::array<uint8_t, 104>;

enum class ChronyCommand : uint8_t { kSourceCount = 14, kSourceData = 15, kTracking = 33 };

// An IP address and its family. A reference clock has its reference id in place of an IPv4 address.
using ChronySourceId = std::array<uint32_t, 5>;

struct ChronyTracking {
  bool is_synchronized = false;  // If not, the other fields are 0.
  Duration correction{};
  double skew =
      0;  // The rate at which chronyd's time gains on the oscillator. It is chronyd's estimate, and may be wrong.
  std::array<uint32_t, 3> update_id{};  // Changes whenever chronyd adjusts its time.
  ChronySourceId source_id{};           // Of that adjustment.
};

// The latest measurement of one of chronyd's sources.
struct ChronySample {
  // Whether chronyd's time rests on the source: it is selected or combined, or was selected before it failed. If not,
  // the other fields are 0.
  bool is_used = false;
  ChronySourceId source_id{};
  // UTC less chronyd's time at the measurement, where that time is extrapolated backwards with the current skew.
  Duration offset{};
  Duration error{};    // Half of the round trip to the source, plus the source's root distance.
  Duration max_age{};  // chronyd rounds the age, so the true one is up to 2 s less.
};

// source_index applies to kSourceData.
ChronyPacket encode_chrony_request(ChronyCommand command, uint32_t sequence, uint32_t source_index = 0);
// Each returns nothing for anything but a successful reply to its request with `sequence`.
std::optional<ChronyTracking> parse_tracking_reply(ByteSpan packet, uint32_t sequence);
std::optional<uint32_t> parse_source_count_reply(ByteSpan packet, uint32_t sequence);
std::optional<ChronySample> parse_source_reply(ByteSpan packet, uint32_t sequence, const ChronyTracking& tracking);

}  // namespace viewcast
