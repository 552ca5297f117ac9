#include "sdk/rgbd/color_codec.h"

#include <fmt/core.h>

#include <array>
#include <csetjmp>
#include <cstdio>

// Needs <cstdio> first.
#include <jpeglib.h>
// Needs <jpeglib.h> first.
#include <jerror.h>

#include "core/base/error.h"

namespace viewcast::rgbd {
namespace {

constexpr size_t kMaxColorPixelCount = 4 * kMaxPixelCount;
// Each scan visits every block, however short it is.
constexpr int kMaxScanCount = 32;

// Owns a libjpeg object, which reports an error by a longjmp.
template <typename Info>
class JpegObject : jpeg_error_mgr {
 public:
  JpegObject() : jpeg_error_mgr{} {
    info_.err = jpeg_std_error(this);
    error_exit = [](j_common_ptr info) { std::longjmp(static_cast<JpegObject*>(info->err)->jump_buffer_, 1); };
    // A negative level is a warning about corrupt data, after which libjpeg would invent pixels.
    emit_message = [](j_common_ptr info, int level) {
      if (level < 0 && info->err->msg_code != JWRN_JFIF_MAJOR) info->err->error_exit(info);
    };
  }
  JpegObject(const JpegObject&) = delete;
  JpegObject& operator=(const JpegObject&) = delete;
  ~JpegObject() { jpeg_destroy(reinterpret_cast<j_common_ptr>(&info_)); }

  // Turns an error into InputError. `call` must hold no object with a destructor while it is in libjpeg.
  template <typename Call>
  void run_guarded(Call call) {
    if (setjmp(jump_buffer_) == 0) return call(info_);
    std::array<char, JMSG_LENGTH_MAX> message{};
    format_message(reinterpret_cast<j_common_ptr>(&info_), message.data());
    throw InputError(fmt::format("the colour image: {}", message.data()));
  }

 private:
  Info info_{};
  std::jmp_buf jump_buffer_{};
};

void read_scans(jpeg_decompress_struct& info) {
  while (jpeg_consume_input(&info) != JPEG_REACHED_EOI) {
    if (info.input_scan_number > kMaxScanCount) {
      throw InputError(fmt::format("the colour image has more than {} scans", kMaxScanCount));
    }
  }
}

}  // namespace

void decode_colors(const Payload& payload, RgbImage& image) {
  ByteVector jpeg;
  for (const LayerSections& layer : payload.layers) jpeg.insert(jpeg.end(), layer.color.begin(), layer.color.end());
  jpeg.insert(jpeg.end(), {0xFF, JPEG_EOI});
  JpegObject<jpeg_decompress_struct>().run_guarded([&](jpeg_decompress_struct& info) {
    jpeg_create_decompress(&info);
    jpeg_mem_src(&info, jpeg.data(), jpeg.size());
    jpeg_read_header(&info, TRUE);
    image.width = info.image_width;
    image.height = info.image_height;
    if (image.width * image.height > kMaxColorPixelCount) {
      throw InputError(fmt::format("the colour image has {} by {} pixels, expected at most {}", image.width,
                                   image.height, kMaxColorPixelCount));
    }
    image.pixels.resize(3 * image.width * image.height);
    info.out_color_space = JCS_EXT_RGB;
    info.do_block_smoothing = FALSE;
    info.buffered_image = TRUE;
    jpeg_start_decompress(&info);
    read_scans(info);
    jpeg_start_output(&info, info.input_scan_number);
    while (info.output_scanline < image.height) {
      JSAMPROW row = &image.pixels[3 * image.width * info.output_scanline];
      jpeg_read_scanlines(&info, &row, 1);
    }
  });
}

}  // namespace viewcast::rgbd
