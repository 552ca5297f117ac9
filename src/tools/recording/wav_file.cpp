#include "tools/recording/wav_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "platform/files/sync_file.h"
#include "tools/audio/opus_codec.h"
#include "tools/recording/mcap_format.h"

namespace viewcast::recording {
namespace {

constexpr int64_t kHeaderSize = 44;
constexpr uint16_t kBlockSize = WavFile::kChannelCount * sizeof(int16_t);

ByteSpan to_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

}  // namespace

WavFile::WavFile(const std::filesystem::path& path)
    : path_(path), file_(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0666)) {
  if (file_.get() < 0) throw InputError(fmt::format("{}: {}", path.string(), std::generic_category().message(errno)));
}

void WavFile::check_length(const std::filesystem::path& path, int64_t sample_count) {
  if (sample_count > kMaxSampleCount)
    throw InputError(
        fmt::format("{}: a file with sound holds 6.2 hours; select less with --duration-s", path.string()));
}

void WavFile::write_bytes(int64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = check_system_call(pwrite(file_.get(), bytes.data(), bytes.size(), offset), path_.c_str());
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void WavFile::add_samples(int64_t first_index, std::span<const int16_t> samples) {
  samples = samples.subspan(std::clamp<int64_t>(-first_index * kChannelCount, 0, std::ssize(samples)));
  check_length(path_, first_index);
  const int64_t offset = kHeaderSize + (std::max<int64_t>(first_index, 0) * kBlockSize);
  std::vector<int16_t> sums(samples.size());  // What lies past the end of the file stays 0.
  check_system_call(pread(file_.get(), sums.data(), samples.size_bytes(), offset), path_.c_str());
  std::ranges::transform(sums, samples, sums.begin(), [](int sum, int sample) {
    return static_cast<int16_t>(std::clamp(sum + sample, INT16_MIN, INT16_MAX));
  });
  write_bytes(offset, std::as_bytes(std::span(sums)));
}

void WavFile::finish_file(int64_t sample_count) {
  check_length(path_, sample_count);
  const auto data_size = static_cast<uint32_t>(sample_count * kBlockSize);
  ByteVector header;
  append_fields(header, to_bytes("RIFF"), static_cast<uint32_t>(data_size + kHeaderSize - 8), to_bytes("WAVEfmt "),
                /*format size*/ uint32_t{16}, /*PCM*/ uint16_t{1}, uint16_t{kChannelCount},
                uint32_t{audio::kSamplesPerSecond}, uint32_t{audio::kSamplesPerSecond * kBlockSize}, kBlockSize,
                /*bits per sample*/ uint16_t{16}, to_bytes("data"), data_size);
  write_bytes(0, std::as_bytes(std::span(header)));
  check_system_call(ftruncate(file_.get(), kHeaderSize + data_size), path_.c_str());
  sync_file(file_.get());
  close_file(std::move(file_));
}

}  // namespace viewcast::recording
