#include "platform/time_source/chrony_protocol.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cmath>
#include <cstring>

namespace viewcast {
namespace {

// The packets consist of big-endian 32-bit words, which are named by their index.
constexpr size_t kTypeWord = 0;  // Version, packet type and two reserved bytes.
constexpr size_t kCommandWord = 1;
constexpr size_t kRequestSequenceWord = 2;
constexpr size_t kStatusWord = 2;  // The status is its upper half.
constexpr size_t kReplySequenceWord = 4;
constexpr size_t kReferenceIdWord = 7;
constexpr size_t kLeapStatusWord = 13;  // The leap status is its lower half.
constexpr size_t kCorrectionWord = 17;
constexpr size_t kRmsOffsetWord = 19;
constexpr size_t kResidualFrequencyWord = 21;  // This and the next are in ppm.
constexpr size_t kSkewWord = 22;
constexpr size_t kRootDelayWord = 23;
constexpr size_t kRootDispersionWord = 24;
constexpr size_t kUpdateIntervalWord = 25;
// After a route change, chronyd's fit is wrong by up to the drift of about this many updates.
constexpr double kOvershootUpdateCount = 16;

constexpr uint32_t kRequestType = 0x0601'0000;
constexpr uint32_t kReplyType = 0x0602'0000;
constexpr uint32_t kTrackingCommand = 33 << 16;
constexpr uint32_t kTrackingReplyFormat = 5;
constexpr uint32_t kLeapStatusUnsynchronized = 3;
// 127.127.1.1: with the `local` directive, chronyd claims to be synchronized to its own clock.
constexpr uint32_t kLocalReferenceId = 0x7F7F'0101;
// MAXDISP in RFC 5905, and one era of NTP timestamps.
constexpr double kMaxErrorS = 16;
constexpr double kMaxCorrectionS = 4'294'967'296;

uint32_t read_word(ByteSpan packet, size_t index) {
  uint32_t word = 0;
  std::memcpy(&word, &packet[index * sizeof(word)], sizeof(word));
  return ntohl(word);
}

void write_word(ChronyPacket& packet, size_t index, uint32_t value) {
  const uint32_t word = htonl(value);
  std::memcpy(&packet.at(index * sizeof(word)), &word, sizeof(word));
}

// A signed 7-bit exponent, then a signed 25-bit fraction.
double read_seconds(ByteSpan packet, size_t index) {
  const uint32_t word = read_word(packet, index);
  return std::ldexp(static_cast<int32_t>(word << 7), (static_cast<int32_t>(word) >> 25) - 32);
}

// The dispersion includes only one standard deviation of chronyd's fit, which overshoots after the routes to its server
// have changed. While its recent corrections are large, the error includes up to three. The uncertainty of its
// frequency limits that, as the server's share of the dispersion does not overshoot.
double compute_error_s(ByteSpan packet) {
  const double dispersion_s = read_seconds(packet, kRootDispersionWord);
  const double frequency_error_ppm =
      std::abs(read_seconds(packet, kResidualFrequencyWord)) + read_seconds(packet, kSkewWord);
  const double drift_s = std::abs(frequency_error_ppm / 1e6 * read_seconds(packet, kUpdateIntervalWord));
  const double overshoot_s =
      std::min({2 * std::abs(read_seconds(packet, kRmsOffsetWord)), 2 * dispersion_s, kOvershootUpdateCount * drift_s});
  return (read_seconds(packet, kRootDelayWord) / 2) + dispersion_s + overshoot_s;
}

}  // namespace

ChronyPacket encode_tracking_request(uint32_t sequence) {
  ChronyPacket packet{};
  write_word(packet, kTypeWord, kRequestType);
  write_word(packet, kCommandWord, kTrackingCommand);
  write_word(packet, kRequestSequenceWord, sequence);
  return packet;
}

std::optional<ChronyTracking> parse_tracking_reply(ByteSpan packet, uint32_t sequence) {
  if (packet.size() < sizeof(ChronyPacket) || read_word(packet, kTypeWord) != kReplyType ||
      read_word(packet, kCommandWord) != (kTrackingCommand | kTrackingReplyFormat) ||
      read_word(packet, kStatusWord) >> 16 != 0 || read_word(packet, kReplySequenceWord) != sequence) {
    return std::nullopt;
  }
  const double correction_s = read_seconds(packet, kCorrectionWord);
  const double error_s = compute_error_s(packet);
  if ((read_word(packet, kLeapStatusWord) & 0xFFFF) == kLeapStatusUnsynchronized ||
      read_word(packet, kReferenceIdWord) == kLocalReferenceId || error_s < 0 || error_s > kMaxErrorS ||
      std::abs(correction_s) > kMaxCorrectionS) {
    return ChronyTracking{};
  }
  return ChronyTracking{.is_synchronized = true,
                        .correction = from_seconds(correction_s),
                        .error = from_seconds(error_s + std::ldexp(std::abs(correction_s), -23))};  // Its rounding.
}

}  // namespace viewcast
