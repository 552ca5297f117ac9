// A message of a track of the format "music". docs/music.md describes it for other programs.
//
// The music is sent ahead of time. A message's first sample plays at its capture time plus its lead, at every site.
// The default lead exceeds the space's deadline, so a message that is delivered at all is delivered before it plays.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast::audio {

inline constexpr const char* kMusicFormat = "music";
inline constexpr Duration kMaxMusicLead = 2s;
// The lead in milliseconds and the size of the status, each as 16 little-endian bits.
inline constexpr size_t kMusicHeaderSize = 4;

struct MusicMessage {
  Duration lead{};
  std::string_view status;  // A JSON object, or empty.
  ByteSpan packet;          // Of Opus.
};

// Empty if `bytes` is malformed. The result points into `bytes`.
inline std::optional<MusicMessage> parse_music_message(ByteSpan bytes) {
  if (bytes.size() < kMusicHeaderSize) return std::nullopt;
  const Duration lead = (bytes[0] | (bytes[1] << 8)) * 1ms;
  const size_t status_size = bytes[2] | (bytes[3] << 8);
  bytes = bytes.subspan(kMusicHeaderSize);
  if (lead > kMaxMusicLead || status_size > bytes.size()) return std::nullopt;
  return MusicMessage{.lead = lead,
                      .status = {reinterpret_cast<const char*>(bytes.data()), status_size},
                      .packet = bytes.subspan(status_size)};
}

inline ByteVector encode_music_message(const MusicMessage& message) {
  ByteVector bytes(kMusicHeaderSize + message.status.size() + message.packet.size());
  auto output = bytes.begin();
  for (const auto field : {static_cast<size_t>(message.lead / 1ms), message.status.size()}) {
    *output++ = static_cast<uint8_t>(field);
    *output++ = static_cast<uint8_t>(field >> 8);
  }
  std::ranges::copy(message.packet, std::ranges::copy(message.status, output).out);
  return bytes;
}

}  // namespace viewcast::audio
