// The input of `audio send` is arbitrary bytes. NoiseGuard must reject them, or leave each packet unchanged or silent.
#include <algorithm>
#include <cstring>
#include <vector>

#include "core/base/error.h"
#include "tools/audio/input_checks.h"

namespace viewcast::audio {
namespace {

constexpr size_t kSamplesPerChannel = 120;  // The shortest Opus packet.

void run_input(std::span<const uint8_t> input, int channel_count) {
  NoiseGuard guard(channel_count);
  std::vector<int16_t> packet(kSamplesPerChannel * channel_count);
  const size_t packet_size = std::span(packet).size_bytes();
  try {
    for (; input.size() >= packet_size; input = input.subspan(packet_size)) {
      std::memcpy(packet.data(), input.data(), packet_size);
      const std::vector<int16_t> original_packet = packet;
      const bool is_muted = guard.mute_noise(packet);
      VIEWCAST_ASSERT(packet == (is_muted ? std::vector<int16_t>(packet.size()) : original_packet));
    }
    guard.finish_input();
  } catch (const InputError& error) {
    VIEWCAST_ASSERT(*error.what() != '\0');
  }
}

}  // namespace
}  // namespace viewcast::audio

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  for (const int channel_count : {1, 2}) viewcast::audio::run_input({data, size}, channel_count);
  return 0;
}
