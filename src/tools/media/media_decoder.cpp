#include "tools/media/media_decoder.h"

#include <array>
#include <mutex>

#include "core/base/error.h"

namespace viewcast::media {
namespace {

thread_local uint64_t logged_error_count = 0;  // NOLINT(*-non-const-global-variables)

}  // namespace

void capture_library_log() {
  static std::once_flag flag;
  std::call_once(flag, av_log_set_callback,
                 [](void* /*object*/, int level, const char* /*format*/, va_list /*values*/) {
                   if (level <= AV_LOG_ERROR) ++logged_error_count;
                 });
}

uint64_t get_logged_error_count() {
  return logged_error_count;
}

std::string format_error(int error_code) {
  if (error_code == AVERROR(ENOMEM)) throw std::bad_alloc();
  // Decoders return -1 for invalid data too, which would read as a lack of permission.
  if (error_code == -1 || error_code == AVERROR_INVALIDDATA) return "invalid data";
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  return av_make_error_string(text.data(), text.size(), error_code);
}

Decoder::Decoder(AVCodecID codec_id, const std::function<int(AVCodecContext&)>& configure) {
  capture_library_log();
  const AVCodec* codec = avcodec_find_decoder(codec_id);
  context_.reset(check_allocation(avcodec_alloc_context3(codec)));
  int result = codec != nullptr ? configure(*context_) : AVERROR_DECODER_NOT_FOUND;
  if (result >= 0) result = avcodec_open2(context_.get(), codec, nullptr);
  if (result < 0)
    throw InputError(std::string("the codec ") + avcodec_get_name(codec_id) + " cannot start: " + format_error(result));
}

int Decoder::decode_packet(const AVPacket* packet, const std::function<void(const AVFrame&)>& on_frame) {
  int result = avcodec_send_packet(context_.get(), packet);
  while (result >= 0) {
    result = avcodec_receive_frame(context_.get(), frame_.get());
    if (result >= 0) on_frame(*frame_);
  }
  return result == AVERROR(EAGAIN) || result == AVERROR_EOF ? 0 : result;
}

}  // namespace viewcast::media
