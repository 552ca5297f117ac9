#include "tools/music/piece_file.h"

#include <fmt/core.h>
#include <mpg123.h>
#include <ogg/ogg.h>
#include <sndfile.h>
#include <soxr.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <functional>
#include <memory>

#include "core/base/error.h"
#include "tools/audio/opus_codec.h"
#include "tools/osc/osc_packet.h"

namespace viewcast::music {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockSampleCount = 16'384;
constexpr int kMinSampleRate = 4000;
constexpr int kMaxSampleRate = 768'000;
// Of the length that a file states.
constexpr Duration kMaxMissingDuration = 1s;
constexpr int kMinMp3RunLength = 4;
// Of a WAV or AIFF file, whose first chunk states the size of the rest in 32 bits.
constexpr uintmax_t kMaxChunkFileSize = uintmax_t{UINT32_MAX} + 8;
constexpr const char* kConversionAdvice = "convert it with `ffmpeg -i FILE -ac 2 piece.flac`";

// Converts stereo floats of any rate to the samples of a Piece.
class Resampler {
 public:
  explicit Resampler(int input_rate) : input_rate_(input_rate), handle_(nullptr, soxr_delete) {
    soxr_io_spec_t io_spec = soxr_io_spec(SOXR_FLOAT32_I, SOXR_INT16_I);
    io_spec.flags |= SOXR_NO_DITHER;
    handle_.reset(
        soxr_create(input_rate, audio::kSamplesPerSecond, kChannelCount, nullptr, &io_spec, nullptr, nullptr));
    VIEWCAST_ASSERT(handle_ != nullptr);
  }

  // An empty `input` ends the stream.
  void append_samples(std::span<const float> input, std::vector<int16_t>& output) {
    const size_t input_count = input.size() / kChannelCount;
    const size_t capacity =
        (input_count * audio::kSamplesPerSecond / input_rate_) + static_cast<size_t>(soxr_delay(handle_.get())) + 2;
    const size_t offset = output.size();
    output.resize(offset + (capacity * kChannelCount));
    size_t output_count = 0;
    const soxr_error_t error = soxr_process(handle_.get(), input.empty() ? nullptr : input.data(), input_count, nullptr,
                                            &output[offset], capacity, &output_count);
    VIEWCAST_ASSERT(error == nullptr);
    output.resize(offset + (output_count * kChannelCount));
  }

 private:
  int input_rate_;
  std::unique_ptr<soxr, decltype(&soxr_delete)> handle_;
};

void check_format(const SF_INFO& info) {
  if (info.channels > kChannelCount)
    throw InputError(fmt::format("it has {} channels; {}", info.channels, kConversionAdvice));
  if (info.samplerate < kMinSampleRate || info.samplerate > kMaxSampleRate)
    throw InputError(
        fmt::format("its rate is {} Hz; expected {} to {}", info.samplerate, kMinSampleRate, kMaxSampleRate));
}

// libsndfile reads only the first stream of a chained Ogg file, such as a recording of a radio station.
void refuse_chained_ogg(const fs::path& path) {
  constexpr long kReadSize = 65'536;
  ogg_sync_state state;
  ogg_sync_init(&state);
  const std::unique_ptr<ogg_sync_state, decltype(&ogg_sync_clear)> state_guard(&state, ogg_sync_clear);
  bool has_data_page = false;
  for (std::ifstream file(path, std::ios::binary); file;) {
    ogg_sync_wrote(&state, file.read(ogg_sync_buffer(&state, kReadSize), kReadSize).gcount());
    for (ogg_page page; const int result = ogg_sync_pageout(&state, &page);) {
      if (result < 0) continue;
      if (ogg_page_bos(&page) == 0) {
        has_data_page = true;
      } else if (has_data_page) {
        throw InputError(fmt::format("it is a chain of several Ogg streams; {}", kConversionAdvice));
      }
    }
  }
}

// Fills the start of a block, and returns the number of samples per channel, which is 0 at the end. Sets `error`
// instead if the file is damaged.
using ReadBlock = std::function<sf_count_t(std::span<float> block, const char*& error)>;

std::vector<int16_t> decode_samples(const SF_INFO& info, const ReadBlock& read_block) {
  const auto get_seconds = [&](sf_count_t count) { return static_cast<double>(count) / info.samplerate; };
  const auto check_length = [&](sf_count_t count) {
    if (get_seconds(count) > to_seconds(kMaxPieceDuration))
      throw InputError(fmt::format("it is longer than {} hours", kMaxPieceDuration / 1h));
  };
  const sf_count_t stated_count = info.frames == SF_COUNT_MAX ? 0 : info.frames;
  check_length(stated_count);
  Resampler resampler(info.samplerate);
  std::vector<int16_t> samples;
  samples.reserve(static_cast<size_t>(get_seconds(stated_count) + 2) * audio::kSamplesPerSecond * kChannelCount);
  std::vector<float> block(kBlockSampleCount * info.channels);
  std::vector<float> stereo_block;
  sf_count_t total_count = 0;
  for (sf_count_t count = 1; count > 0;) {
    const char* error = nullptr;
    count = read_block(block, error);
    check_length(total_count += count);
    if (error != nullptr)
      throw InputError(fmt::format("it is damaged at {:.1f} s ({})", get_seconds(total_count), error));
    stereo_block.resize(count * kChannelCount);
    for (size_t index = 0; index < stereo_block.size(); ++index) {
      const float sample = block[info.channels == 1 ? index / kChannelCount : index];
      stereo_block[index] = std::isnan(sample) ? 0 : std::clamp(sample, -1.0F, 1.0F);
    }
    resampler.append_samples(stereo_block, samples);
  }
  if (get_seconds(stated_count - total_count) > to_seconds(kMaxMissingDuration)) {
    throw InputError(fmt::format("it is damaged: it ends after {:.1f} of {:.1f} s", get_seconds(total_count),
                                 get_seconds(stated_count)));
  }
  if (samples.empty()) throw InputError("it has no samples");
  return samples;
}

std::vector<int16_t> decode_file(SNDFILE* file, const SF_INFO& info) {
  return decode_samples(info, [&](std::span<float> block, const char*& error) {
    const sf_count_t count = sf_readf_float(file, block.data(), kBlockSampleCount);
    if (sf_error(file) != SF_ERR_NO_ERROR) error = sf_strerror(file);
    return count;
  });
}

using Mp3Decoder = std::unique_ptr<mpg123_handle, decltype(&mpg123_delete)>;

// The stream ends where over 1,024 bytes hold no frame.
Mp3Decoder open_mp3_file(const fs::path& path, const SF_INFO& info) {
  Mp3Decoder decoder(mpg123_new(nullptr, nullptr), mpg123_delete);
  mpg123_param(decoder.get(), MPG123_ADD_FLAGS, MPG123_QUIET, 0);
  mpg123_format_none(decoder.get());
  mpg123_format(decoder.get(), info.samplerate, info.channels, MPG123_ENC_FLOAT_32);
  if (mpg123_open(decoder.get(), path.c_str()) != MPG123_OK || mpg123_scan(decoder.get()) != MPG123_OK)
    throw InputError(fmt::format("it is damaged ({})", mpg123_strerror(decoder.get())));
  return decoder;
}

// Counts the samples of all runs of adjacent frames. Other data, such as a picture in a tag, imitates single frames.
sf_count_t count_mp3_samples(const fs::path& path) {
  const Mp3Decoder decoder(mpg123_new(nullptr, nullptr), mpg123_delete);
  mpg123_param(decoder.get(), MPG123_ADD_FLAGS, MPG123_QUIET, 0);
  mpg123_param(decoder.get(), MPG123_RESYNC_LIMIT, -1, 0);
  if (mpg123_open(decoder.get(), path.c_str()) != MPG123_OK) return 0;
  sf_count_t sample_count = 0;
  int run_length = 0;
  for (off_t end_offset = 0;;) {
    const int result = mpg123_framebyframe_next(decoder.get());
    mpg123_frameinfo frame{};
    if ((result != MPG123_OK && result != MPG123_NEW_FORMAT) || mpg123_info(decoder.get(), &frame) != MPG123_OK)
      return sample_count;
    const off_t offset = mpg123_framepos(decoder.get());
    run_length = offset == end_offset ? run_length + 1 : 1;
    end_offset = offset + frame.framesize;
    if (run_length >= kMinMp3RunLength) sample_count += mpg123_spf(decoder.get());
  }
}

// libsndfile stops at the estimated length, which cuts off most of a file with a variable rate and no Xing header.
std::vector<int16_t> decode_mp3_file(const fs::path& path, SF_INFO info) {
  // Tags or other data may follow the last frame, so such data counts as damage only if further frames follow it.
  const Mp3Decoder decoder = open_mp3_file(path, info);
  info.frames = std::max<sf_count_t>(mpg123_length(decoder.get()), count_mp3_samples(path));
  return decode_samples(info, [&](std::span<float> block, const char*& /*error*/) {
    size_t size = 0;
    while (mpg123_read(decoder.get(), block.data(), block.size_bytes(), &size) == MPG123_NEW_FORMAT && size == 0) {
    }
    return static_cast<sf_count_t>(size / sizeof(float) / info.channels);
  });
}

}  // namespace

Piece load_piece(const fs::path& path) try {
  std::error_code error;
  if (!fs::is_regular_file(path, error)) throw InputError(error ? error.message() : "it is not a regular file");
  SF_INFO info{};
  const std::unique_ptr<SNDFILE, decltype(&sf_close)> file(sf_open(path.c_str(), SFM_READ, &info), sf_close);
  if (file == nullptr && sf_error(nullptr) == SF_ERR_SYSTEM) throw InputError(sf_strerror(nullptr));
  if (file == nullptr)
    throw InputError(fmt::format("it is not an intact WAV, AIFF, FLAC, MP3 or Ogg file; {}", kConversionAdvice));
  check_format(info);
  const int type = info.format & SF_FORMAT_TYPEMASK;
  if (type == SF_FORMAT_OGG) refuse_chained_ogg(path);
  if ((type == SF_FORMAT_WAV || type == SF_FORMAT_WAVEX || type == SF_FORMAT_AIFF) &&
      fs::file_size(path, error) > kMaxChunkFileSize) {
    throw InputError(fmt::format("it exceeds the 4 GiB that a WAV or AIFF header can describe; {}", kConversionAdvice));
  }
  const bool is_mp3 = type == SF_FORMAT_MPEG;
  return {.name = path.filename(), .samples = is_mp3 ? decode_mp3_file(path, info) : decode_file(file.get(), info)};
} catch (const InputError& error) {
  throw InputError(
      fmt::format("cannot load \"{}\": {}", osc::format_untrusted_text(path.filename().string()), error.what()));
}

}  // namespace viewcast::music
