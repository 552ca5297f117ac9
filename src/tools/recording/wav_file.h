// A WAV file of 16-bit stereo samples at 48 kHz, to which samples are added in any order.
#pragma once

#include <filesystem>
#include <span>

#include "platform/files/file_descriptor.h"

namespace viewcast::recording {

// Indexes and counts are per channel. Each function throws InputError or std::system_error, naming the file.
class WavFile {
 public:
  static constexpr int kChannelCount = 2;
  // The format's sizes have 32 bits, which hold 6.2 hours.
  static constexpr int64_t kMaxSampleCount = (int64_t{1} << 30) - 64;

  // Throws InputError, naming `path`, if sample_count exceeds kMaxSampleCount.
  static void check_length(const std::filesystem::path& path, int64_t sample_count);

  // The file must not exist.
  explicit WavFile(const std::filesystem::path& path);

  // Adds interleaved samples to those of the file, with saturation. Those before index 0 are dropped.
  void add_samples(int64_t first_index, std::span<const int16_t> samples);
  // Cuts the file to sample_count, or extends it with silence.
  void finish_file(int64_t sample_count);

 private:
  void write_bytes(int64_t offset, std::span<const std::byte> bytes);

  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace viewcast::recording
