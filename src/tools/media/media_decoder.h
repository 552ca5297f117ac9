// FFmpeg's decoders, for image and music files. Its libraries take 0.1 s to load, so the program viewcast links none.
#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
}

#include <functional>
#include <memory>
#include <string>

namespace viewcast::media {

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(&object); }
};

// Owns an object that FFmpeg frees through a pointer to its pointer.
template <typename Object, auto kFree>
using Handle = std::unique_ptr<Object, Deleter<kFree>>;

// Throws std::bad_alloc for null.
template <typename Object>
Object* check_allocation(Object* object) {
  if (object == nullptr) throw std::bad_alloc();
  return object;
}

// Keeps FFmpeg's own log from standard error. Call it before any other function of FFmpeg.
void capture_library_log();
// The number of errors that FFmpeg has logged on this thread. A demuxer reports skipped damage in no other way.
uint64_t get_logged_error_count();

// Describes a negative result of FFmpeg. Throws std::bad_alloc for a lack of memory.
std::string format_error(int error_code);

class Decoder {
 public:
  // `configure` sets the context's options, and returns an error code or 0. Throws InputError.
  Decoder(AVCodecID codec_id, const std::function<int(AVCodecContext&)>& configure);

  // Passes each of the packet's frames to on_frame. A null packet ends the stream. Returns an error code or 0.
  [[nodiscard]] int decode_packet(const AVPacket* packet, const std::function<void(const AVFrame&)>& on_frame);

 private:
  Handle<AVCodecContext, avcodec_free_context> context_;
  Handle<AVFrame, av_frame_free> frame_{check_allocation(av_frame_alloc())};
};

}  // namespace viewcast::media
