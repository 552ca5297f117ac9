#include "tools/music/piece_file.h"

#include <fmt/core.h>
#include <soxr.h>

extern "C" {
#include <libavformat/avformat.h>
#include <libswresample/swresample.h>
}

#include <algorithm>
#include <cmath>
#include <fstream>
#include <memory>
#include <optional>

#include "core/base/error.h"
#include "tools/audio/opus_codec.h"
#include "tools/media/media_decoder.h"
#include "tools/music/piece_input.h"
#include "tools/osc/osc_packet.h"

namespace viewcast::music {
namespace {

namespace fs = std::filesystem;

constexpr int kMinSampleRate = 4000;
constexpr int kMaxSampleRate = 768'000;
// Of the length that a file states.
constexpr double kMaxMissingSeconds = 1;
// Between one frame's end and the next one's timestamp.
constexpr double kMaxTimestampGapSeconds = 0.1;
// Other data, such as a picture in a tag, imitates single frames. This many good packets in a row are sound.
constexpr size_t kMinRunLength = 8;
// Within an MP3 file, or at the start of another: 1 KiB, and the frame that is lost with it.
constexpr int64_t kMaxSkippedSize = 2048;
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

  [[nodiscard]] int get_input_rate() const { return input_rate_; }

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

[[noreturn]] void reject_length() {
  throw InputError(fmt::format("it is longer than {} hours", kMaxPieceDuration / 1h));
}

// Collects decoded frames, whose rate and channels can change within a joined file.
class SampleCollector {
 public:
  explicit SampleCollector(double expected_seconds) {
    samples_.reserve(static_cast<size_t>(expected_seconds + 2) * audio::kSamplesPerSecond * kChannelCount);
  }

  [[nodiscard]] double get_seconds() const { return seconds_; }

  // Omits the samples before first_index.
  void append_frame(const AVFrame& frame, int first_index = 0) {
    const int channel_count = frame.ch_layout.nb_channels;
    if (channel_count > kChannelCount)
      throw InputError(fmt::format("it has {} channels; {}", channel_count, kConversionAdvice));
    if (frame.sample_rate < kMinSampleRate || frame.sample_rate > kMaxSampleRate) {
      throw InputError(
          fmt::format("its rate is {} Hz; expected {} to {}", frame.sample_rate, kMinSampleRate, kMaxSampleRate));
    }
    if (frame.nb_samples == first_index) return;
    seconds_ += static_cast<double>(frame.nb_samples - first_index) / frame.sample_rate;
    if (seconds_ > to_seconds(kMaxPieceDuration) + 0.001) reject_length();
    if (!resampler_ || resampler_->get_input_rate() != frame.sample_rate) {
      if (resampler_) resampler_->append_samples({}, samples_);
      resampler_.emplace(frame.sample_rate);
    }
    convert_to_floats(frame);
    stereo_block_.resize(static_cast<size_t>(frame.nb_samples) * kChannelCount);
    for (size_t index = 0; index < stereo_block_.size(); ++index) {
      const float sample = block_[channel_count == 1 ? index / kChannelCount : index];
      stereo_block_[index] = std::isnan(sample) ? 0 : std::clamp(sample, -1.0F, 1.0F);
    }
    resampler_->append_samples(std::span(stereo_block_).subspan(static_cast<size_t>(first_index) * kChannelCount),
                               samples_);
  }

  std::vector<int16_t> take_samples() {
    if (resampler_) resampler_->append_samples({}, samples_);
    if (samples_.empty()) throw InputError("it has no samples");
    return std::move(samples_);
  }

 private:
  // Fills block_ with the frame's interleaved samples.
  void convert_to_floats(const AVFrame& frame) {
    const std::pair format(static_cast<AVSampleFormat>(frame.format), frame.ch_layout.nb_channels);
    if (!converter_ || format != converter_format_) {
      AVChannelLayout layout{};
      av_channel_layout_default(&layout, format.second);
      SwrContext* context = nullptr;
      swr_alloc_set_opts2(&context, &layout, AV_SAMPLE_FMT_FLT, frame.sample_rate, &layout, format.first,
                          frame.sample_rate, 0, nullptr);
      converter_.reset(media::check_allocation(context));
      if (const int result = swr_init(context); result < 0) throw InputError(media::format_error(result));
      converter_format_ = format;
    }
    block_.resize(static_cast<size_t>(frame.nb_samples) * format.second);
    auto* output = reinterpret_cast<uint8_t*>(block_.data());
    std::array<const uint8_t*, kChannelCount> input{frame.data[0], frame.data[1]};
    const int result = swr_convert(converter_.get(), &output, frame.nb_samples, input.data(), frame.nb_samples);
    if (result < 0) throw InputError(media::format_error(result));
  }

  media::Handle<SwrContext, swr_free> converter_;
  std::pair<AVSampleFormat, int> converter_format_{};  // With the number of channels.
  std::optional<Resampler> resampler_;
  std::vector<float> block_;
  std::vector<float> stereo_block_;
  std::vector<int16_t> samples_;
  double seconds_ = 0;
};

// Decodes a stream's packets, and refuses a hole in its sound, which would shift the rest against the beat.
//
// A gap is the data from an undecodable packet to the next run of good ones. It is no damage at the start or the end of
// the file, where cuts and tags leave one, or if it is a tag between joined MP3 files.
class StreamDecoder {
 public:
  // initial_error_count is that of FFmpeg's log before the file was opened.
  StreamDecoder(const AVStream& stream, double expected_seconds, uint64_t initial_error_count)
      : stream_(stream),
        initial_error_count_(initial_error_count),
        decoder_(stream.codecpar->codec_id,
                 [&](AVCodecContext& context) {
                   context.pkt_timebase = stream.time_base;
                   if (!is_mp3()) context.err_recognition = AV_EF_CRCCHECK | AV_EF_EXPLODE;
                   return avcodec_parameters_to_context(&context, stream.codecpar);
                 }),
        collector_(expected_seconds) {}

  // A null packet ends the stream.
  void decode_packet(const AVPacket* packet) {
    if (packet != nullptr) is_last_packet_decoded_ = false;
    const int result = decoder_.decode_packet(packet, [&](const AVFrame& frame) {
      is_last_packet_decoded_ = true;
      if (gap_) {
        gap_->frames.emplace_back(media::check_allocation(av_frame_clone(&frame)));
      } else {
        check_timestamp(frame);
        collector_.append_frame(frame, count_discarded_samples(frame));
      }
    });
    if (packet == nullptr) return;
    const std::string_view bytes(reinterpret_cast<const char*>(packet->data), packet->size);
    const bool is_tag =
        is_mp3() && (bytes.starts_with("ID3") || bytes.starts_with("TAG") || bytes.starts_with("APETAG"));
    if (result < 0 || is_tag) {
      if (!gap_)
        gap_ = Gap{.error = media::format_error(result), .is_harmless = is_mp3() && collector_.get_seconds() == 0};
      gap_->is_harmless |= is_tag;
      gap_->size += packet->size;
      gap_->frames.clear();
    } else if (gap_ && gap_->frames.size() >= kMinRunLength) {
      const int64_t max_size = is_mp3() || collector_.get_seconds() == 0 ? kMaxSkippedSize : 0;
      if (!gap_->is_harmless && gap_->size > max_size) reject_damage(gap_->error);
      for (const auto& frame : gap_->frames) collector_.append_frame(*frame);
      gap_.reset();
      end_seconds_.reset();
    }
  }

  // A FLAC file that was cut between two frames keeps its stated length. One that ends within a frame is incomplete.
  std::vector<int16_t> take_samples(double stated_seconds) {
    if ((gap_ || !is_last_packet_decoded_) && stream_.codecpar->codec_id == AV_CODEC_ID_FLAC &&
        stated_seconds - collector_.get_seconds() > kMaxMissingSeconds) {
      throw InputError(
          fmt::format("it is damaged: it ends after {:.1f} of {:.1f} s", collector_.get_seconds(), stated_seconds));
    }
    return collector_.take_samples();
  }

 private:
  struct Gap {
    std::string error;
    bool is_harmless = false;
    int64_t size = 0;                                           // Of its undecodable packets.
    std::vector<media::Handle<AVFrame, av_frame_free>> frames;  // Since the last of those.
  };

  [[nodiscard]] bool is_mp3() const { return stream_.codecpar->codec_id == AV_CODEC_ID_MP3; }

  [[noreturn]] void reject_damage(std::string_view cause) const {
    throw InputError(fmt::format("it is damaged at {:.1f} s ({})", collector_.get_seconds(), cause));
  }

  // Demuxers skip a damaged Ogg page or FLAC frame, and only log that. The timestamps of an intact recording of a live
  // source can jump or start late too.
  void check_timestamp(const AVFrame& frame) {
    if (frame.pts == AV_NOPTS_VALUE) return;
    const double seconds = get_start_seconds(frame);
    if (collector_.get_seconds() == 0) end_seconds_ = 0;
    if (end_seconds_ && seconds - *end_seconds_ > kMaxTimestampGapSeconds &&
        media::get_logged_error_count() > initial_error_count_)
      reject_damage(fmt::format("{:.1f} s are missing", seconds - *end_seconds_));
    end_seconds_ = seconds + (static_cast<double>(frame.nb_samples) / frame.sample_rate);
  }

  [[nodiscard]] double get_start_seconds(const AVFrame& frame) const {
    return static_cast<double>(frame.pts) * av_q2d(stream_.time_base);
  }

  // A Vorbis stream that was cut without encoding starts before the time 0, and its specification discards that part.
  [[nodiscard]] int count_discarded_samples(const AVFrame& frame) const {
    if (stream_.codecpar->codec_id != AV_CODEC_ID_VORBIS || frame.pts == AV_NOPTS_VALUE || collector_.get_seconds() > 0)
      return 0;
    return static_cast<int>(
        std::lround(std::clamp<double>(-get_start_seconds(frame) * frame.sample_rate, 0, frame.nb_samples)));
  }

  const AVStream& stream_;
  uint64_t initial_error_count_;
  media::Decoder decoder_;
  SampleCollector collector_;
  std::optional<Gap> gap_;
  bool is_last_packet_decoded_ = false;
  std::optional<double> end_seconds_;  // Of the last frame, by its timestamp.
};

void check_file_size(const fs::path& path) {
  std::string signature(4, '\0');
  std::ifstream(path, std::ios::binary).read(signature.data(), std::ssize(signature));
  std::error_code error;
  if ((signature == "RIFF" || signature == "FORM") && fs::file_size(path, error) > kMaxChunkFileSize)
    throw InputError(fmt::format("it exceeds the 4 GiB that a WAV or AIFF header can describe; {}", kConversionAdvice));
}

std::vector<int16_t> decode_file(const fs::path& path) {
  media::capture_library_log();
  const uint64_t initial_error_count = media::get_logged_error_count();
  const std::string url = "file:" + path.string();
  PieceInput piece_input(url);
  AVIOContext* input = piece_input.get_context();
  AVFormatContext* file = media::check_allocation(avformat_alloc_context());
  file->pb = input;
  // A playlist cannot open further files or addresses.
  file->protocol_whitelist = av_strdup("none");
  int stream_index = avformat_open_input(&file, url.c_str(), nullptr, nullptr);
  const media::Handle<AVFormatContext, avformat_close_input> file_guard(file);
  if (stream_index >= 0) stream_index = avformat_find_stream_info(file, nullptr);
  if (stream_index >= 0) stream_index = av_find_best_stream(file, AVMEDIA_TYPE_AUDIO, -1, -1, nullptr, 0);
  if (stream_index < 0) {
    throw InputError(fmt::format("it is not an intact WAV, AIFF, FLAC, MP3, Ogg or M4A file with sound ({}); {}",
                                 media::format_error(stream_index), kConversionAdvice));
  }
  // The duration of an Ogg file can include the time before its start. Both values are negative if unknown.
  const int64_t stated_time = std::max<int64_t>(file->duration, 0) - std::max<int64_t>(file->start_time, 0);
  const double stated_seconds = static_cast<double>(std::max<int64_t>(stated_time, 0)) / AV_TIME_BASE;
  const double max_seconds = to_seconds(kMaxPieceDuration);
  if (stated_seconds > max_seconds && file->duration_estimation_method != AVFMT_DURATION_FROM_BITRATE) reject_length();
  StreamDecoder decoder(*file->streams[stream_index], std::min(stated_seconds, max_seconds), initial_error_count);
  const media::Handle<AVPacket, av_packet_free> packet(media::check_allocation(av_packet_alloc()));
  for (;; av_packet_unref(packet.get())) {
    const int64_t offset = avio_tell(input);
    const int result = av_read_frame(file, packet.get());
    if (input->error < 0) throw InputError(media::format_error(input->error));
    if (result >= 0) {
      if (packet->stream_index == stream_index && packet->size > 0) decoder.decode_packet(packet.get());
    } else if (result == AVERROR_EOF || avio_feof(input) != 0) {
      break;
    } else if (result != AVERROR_INVALIDDATA || avio_tell(input) <= offset) {
      // Otherwise the demuxer has skipped other data, and the timestamps tell whether it replaced sound.
      throw InputError(
          fmt::format("it is damaged, or joins files of different formats ({})", media::format_error(result)));
    }
  }
  decoder.decode_packet(nullptr);
  return decoder.take_samples(stated_seconds);
}

}  // namespace

Piece load_piece(const fs::path& path) try {
  std::error_code error;
  if (!fs::is_regular_file(path, error)) throw InputError(error ? error.message() : "it is not a regular file");
  check_file_size(path);
  return {.name = path.filename(), .samples = decode_file(path)};
} catch (const InputError& error) {
  throw InputError(
      fmt::format("cannot load \"{}\": {}", osc::format_untrusted_text(path.filename().string()), error.what()));
}

}  // namespace viewcast::music
