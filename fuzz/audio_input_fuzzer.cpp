// The input of `audio send` is arbitrary bytes. NoiseGuard must reject them, or they reach the encoder unchanged.
#include <algorithm>
#include <cstring>

#include "core/base/error.h"
#include "tools/audio/input_checks.h"
#include "tools/audio/sample_packetizer.h"

namespace viewcast::audio {
namespace {

void run_input(std::span<const uint8_t> input, int channel_count) {
  NoiseGuard guard(channel_count);
  SamplePacketizer packetizer(channel_count, 5ms, 2500us);
  const uint8_t* expected_bytes = input.data();
  try {
    while (!input.empty()) {
      const size_t block_size = std::min<size_t>(input.size(), 1 + input[0]);
      packetizer.append_block(input.first(block_size), {});
      input = input.subspan(block_size);
      while (const auto packet = packetizer.take_packet()) {
        guard.detect_noise(packet->samples);
        const size_t size = std::span(packet->samples).size_bytes();
        VIEWCAST_ASSERT(std::memcmp(packet->samples.data(), expected_bytes, size) == 0);
        expected_bytes += size;
      }
    }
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
