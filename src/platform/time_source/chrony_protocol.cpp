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
constexpr size_t kSourceIndexWord = 5;
// Of the tracking reply.
constexpr size_t kReferenceIdWord = 7;
constexpr size_t kReferenceAddressWord = 8;
constexpr size_t kLeapStatusWord = 13;  // The leap status is its lower half.
constexpr size_t kUpdateTimeWord = 14;
constexpr size_t kCorrectionWord = 17;
constexpr size_t kFrequencyWord = 20;  // In ppm, positive for a fast oscillator.
// Of the two replies about sources.
constexpr size_t kSourceCountWord = 7;
constexpr size_t kSourceAddressWord = 7;
constexpr size_t kSourceStateWord = 13;  // The state is its upper half.
constexpr size_t kSampleAgeWord = 15;
constexpr size_t kSampleOffsetWord = 17;  // Positive if chronyd's time was ahead.
constexpr size_t kSampleErrorWord = 18;

struct ReplyFormat {
  ChronyCommand command{};
  uint32_t code = 0;
  size_t word_count = 0;
};
constexpr ReplyFormat kSourceCountReply{ChronyCommand::kSourceCount, 2, 8};
constexpr ReplyFormat kSourceReply{ChronyCommand::kSourceData, 3, 19};
constexpr ReplyFormat kTrackingReply{ChronyCommand::kTracking, 5, 26};

constexpr uint32_t kRequestType = 0x0601'0000;
constexpr uint32_t kReplyType = 0x0602'0000;
constexpr uint32_t kSourceSelected = 0;
constexpr uint32_t kSourceUnselectable = 1;
constexpr uint32_t kSourceCombined = 4;
constexpr uint32_t kIpv4Family = 1 << 16;
constexpr uint32_t kNoSampleAge = UINT32_MAX;
constexpr uint32_t kLeapStatusUnsynchronized = 3;
// 127.127.1.1: with the `local` directive, chronyd claims to be synchronized to its own clock.
constexpr uint32_t kLocalReferenceId = 0x7F7F'0101;
// MAXDISP in RFC 5905, and one era of NTP timestamps.
constexpr double kMaxErrorS = 16;
constexpr double kMaxCorrectionS = 4'294'967'296;
constexpr double kMaxSkew = 0.5;  // The default of chronyd's maxdrift.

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
double read_float(ByteSpan packet, size_t index) {
  const uint32_t word = read_word(packet, index);
  return std::ldexp(static_cast<int32_t>(word << 7), (static_cast<int32_t>(word) >> 25) - 32);
}

template <size_t kCount>
std::array<uint32_t, kCount> read_words(ByteSpan packet, size_t first_index) {
  std::array<uint32_t, kCount> words{};
  std::ranges::generate(words, [&] { return read_word(packet, first_index++); });
  return words;
}

uint32_t make_command_word(ChronyCommand command) {
  return static_cast<uint32_t>(command) << 16;
}

bool is_successful_reply(ByteSpan packet, const ReplyFormat& format, uint32_t sequence) {
  return packet.size() >= format.word_count * sizeof(uint32_t) && read_word(packet, kTypeWord) == kReplyType &&
         read_word(packet, kCommandWord) == (make_command_word(format.command) | format.code) &&
         read_word(packet, kStatusWord) >> 16 == 0 && read_word(packet, kReplySequenceWord) == sequence;
}

}  // namespace

ChronyPacket encode_chrony_request(ChronyCommand command, uint32_t sequence, uint32_t source_index) {
  ChronyPacket packet{};
  write_word(packet, kTypeWord, kRequestType);
  write_word(packet, kCommandWord, make_command_word(command));
  write_word(packet, kRequestSequenceWord, sequence);
  write_word(packet, kSourceIndexWord, source_index);
  return packet;
}

std::optional<ChronyTracking> parse_tracking_reply(ByteSpan packet, uint32_t sequence) {
  if (!is_successful_reply(packet, kTrackingReply, sequence)) return std::nullopt;
  const double correction_s = read_float(packet, kCorrectionWord);
  const double skew = -read_float(packet, kFrequencyWord) / 1e6;
  if ((read_word(packet, kLeapStatusWord) & 0xFFFF) == kLeapStatusUnsynchronized ||
      read_word(packet, kReferenceIdWord) == kLocalReferenceId || std::abs(correction_s) > kMaxCorrectionS ||
      std::abs(skew) > kMaxSkew) {
    return ChronyTracking{};
  }
  ChronySourceId source_id = read_words<5>(packet, kReferenceAddressWord);
  if (source_id.back() == 0) source_id = {read_word(packet, kReferenceIdWord), 0, 0, 0, kIpv4Family};
  return ChronyTracking{.is_synchronized = true,
                        .correction = from_seconds(correction_s),
                        .skew = skew,
                        .update_id = read_words<3>(packet, kUpdateTimeWord),
                        .source_id = source_id};
}

std::optional<uint32_t> parse_source_count_reply(ByteSpan packet, uint32_t sequence) {
  if (!is_successful_reply(packet, kSourceCountReply, sequence)) return std::nullopt;
  return read_word(packet, kSourceCountWord);
}

std::optional<ChronySample> parse_source_reply(ByteSpan packet, uint32_t sequence, const ChronyTracking& tracking) {
  if (!is_successful_reply(packet, kSourceReply, sequence)) return std::nullopt;
  const uint32_t state = read_word(packet, kSourceStateWord) >> 16;
  const uint32_t age_s = read_word(packet, kSampleAgeWord);
  const double offset_s = -read_float(packet, kSampleOffsetWord);
  const double error_s = read_float(packet, kSampleErrorWord);
  const ChronySourceId source_id = read_words<5>(packet, kSourceAddressWord);
  const bool is_used = state == kSourceSelected || state == kSourceCombined ||
                       (state == kSourceUnselectable && source_id == tracking.source_id);
  if (!is_used || age_s == kNoSampleAge || error_s < 0 || std::abs(offset_s) + error_s > kMaxErrorS) {
    return ChronySample{};
  }
  return ChronySample{.is_used = true,
                      .source_id = source_id,
                      .offset = from_seconds(offset_s),
                      .error = from_seconds(error_s),
                      .max_age = std::chrono::seconds(age_s) + 1s};
}

}  // namespace viewcast
