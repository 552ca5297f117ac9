#include "tools/audio/device_aligner.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace viewcast::audio {
namespace {

constexpr int64_t kBlockSize = to_sample_count(5ms);
constexpr int64_t kMillisecond = to_sample_count(1ms);

// A card that is 500 ppm slow, and whose driver reports its delay within 2 ms.
struct SoundCard {
  // Returns the number of samples that the aligner has added.
  int64_t write_block() {
    const auto noise_count = static_cast<int64_t>(random.draw_bits() % (4 * kMillisecond)) - (2 * kMillisecond);
    const std::vector<int16_t> samples(kBlockSize);
    const int64_t added_count =
        std::ssize(aligner.align_samples(samples, std::llround(error_count) + noise_count)) - kBlockSize;
    error_count += static_cast<double>(added_count) + (kBlockSize * 500e-6);
    return added_count;
  }

  DeviceAligner aligner{1};
  Random random{1};
  double error_count = -50 * kMillisecond;
};

TEST(DeviceAlignerTest, FollowsADriftingCardBySingleSamplesAndAJumpAtOnce) {
  SoundCard card;
  for (const int64_t jump_count : {int64_t{0}, 20 * kMillisecond, -20 * kMillisecond}) {
    card.error_count += static_cast<double>(jump_count);
    for (int index = 0; index < 200; ++index) card.write_block();
    for (int index = 0; index < 10'000; ++index) {
      ASSERT_LE(std::abs(card.write_block()), 1);
      ASSERT_LT(std::abs(card.error_count), 1.5 * kMillisecond);
    }
  }
}

}  // namespace
}  // namespace viewcast::audio
