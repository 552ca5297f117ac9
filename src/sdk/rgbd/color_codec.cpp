#include "sdk/rgbd/color_codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <csetjmp>
#include <cstdio>
#include <cstring>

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
constexpr size_t kBaseScanCount = 4;
// The last luma coefficient, in zigzag order, of the layer with a step of 1, 2, 4 and 8 pixels.
constexpr std::array<int, 4> kLastCoefficients = {63, 14, 5, 2};
constexpr uint8_t kStartOfScan = 0xDA;
constexpr size_t kBlockSize = 16;  // Of the chroma.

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

struct VectorDestination : jpeg_destination_mgr {
  ByteVector bytes;

  VectorDestination() : jpeg_destination_mgr{} {
    init_destination = [](j_compress_ptr info) { grow_buffer(info); };
    empty_output_buffer = grow_buffer;
    term_destination = [](j_compress_ptr) {};
  }

  static boolean grow_buffer(j_compress_ptr info) {
    auto& self = static_cast<VectorDestination&>(*info->dest);
    const size_t size = self.bytes.size();
    self.free_in_buffer = std::max<size_t>(size, 16'384);
    self.bytes.resize(size + self.free_in_buffer);
    self.next_output_byte = &self.bytes[size];
    return TRUE;
  }
};

std::vector<jpeg_scan_info> make_scan_script(size_t layer_count) {
  std::vector<jpeg_scan_info> scans = {{3, {0, 1, 2}, 0, 0}, {1, {1}, 1, 63}, {1, {2}, 1, 63}};
  for (int first_coefficient = 1; layer_count > 0; first_coefficient = scans.back().Se + 1) {
    scans.push_back({1, {0}, first_coefficient, kLastCoefficients.at(--layer_count)});
  }
  return scans;
}

void scale_quantizers(jpeg_compress_struct& info, std::span<const double> layer_scales) {
  const auto scale_step = [](UINT16& step, double scale) {
    step = static_cast<UINT16>(std::min(255L, std::lround(step * scale)));
  };
  for (int index = 0; index < DCTSIZE2; ++index) {
    // Each layer ends with a whole diagonal of the zigzag order.
    const int diagonal = (index / DCTSIZE) + (index % DCTSIZE);
    const int first_coefficient = std::min(diagonal * (diagonal + 1) / 2, DCTSIZE2 - 1);
    size_t layer = 0;
    while (first_coefficient > kLastCoefficients.at(layer_scales.size() - 1 - layer)) ++layer;
    scale_step(info.quant_tbl_ptrs[0]->quantval[index], layer_scales[layer]);
    scale_step(info.quant_tbl_ptrs[1]->quantval[index], layer_scales[0]);
  }
}

// Cuts after each luma scan, which omits the end-of-image marker. Entropy-coded data has a zero after each 0xFF.
std::vector<ByteVector> split_scans(const ByteVector& jpeg, size_t layer_count) {
  std::vector<ByteVector> sections;
  auto section_start = jpeg.begin();
  auto marker = jpeg.begin() + 2;
  for (size_t scan_count = 0; sections.size() < layer_count;) {
    const bool is_scan = marker[1] == kStartOfScan;
    marker += 2 + (marker[2] << 8 | marker[3]);
    if (!is_scan) continue;
    marker =
        std::adjacent_find(marker, jpeg.end(), [](uint8_t byte, uint8_t next) { return byte == 0xFF && next != 0; });
    if (++scan_count < kBaseScanCount) continue;
    sections.emplace_back(section_start, marker);
    section_start = marker;
  }
  return sections;
}

// One row of blocks. In each block the background gets the foreground's mean colour, and a block without foreground
// the colour of the one before, so the background costs few bits and leaves no fringe on a silhouette.
//
// A pixel is 32 bits, so that the loops are vectorized: the colour and a high byte of 1, or 0 for background.
class BlockRow {
 public:
  BlockRow(const ColorView& colors, std::span<const uint16_t> depths, size_t width)
      : colors_(colors),
        depths_(depths),
        width_(width),
        stride_((width + kBlockSize - 1) / kBlockSize * kBlockSize),
        pixels_(kBlockSize * stride_) {
    for (size_t y = 0; y < kBlockSize; ++y) rows_[y] = reinterpret_cast<JSAMPROW>(&pixels_[y * stride_]);
  }

  JSAMPARRAY load_rows(size_t top, size_t row_count) {
    std::ranges::fill(pixels_, 0);
    for (size_t y = 0; y < row_count; ++y) load_row(top + y, &pixels_[y * stride_]);
    for (size_t left = 0; left < width_; left += kBlockSize) fill_background(&pixels_[left]);
    return rows_.data();
  }

 private:
  void load_row(size_t y, uint32_t* pixels) const {
    const size_t pixel_size = get_pixel_size(colors_.format);
    const uint8_t* source = colors_.pixels + (y * colors_.stride);
    const size_t last = width_ - 1;
    for (size_t x = 0; x < last; ++x) std::memcpy(&pixels[x], source + (x * pixel_size), 4);
    std::memcpy(&pixels[last], source + (last * pixel_size), 3);
    const uint16_t* depths = &depths_[y * width_];
    for (size_t x = 0; x <= last; ++x)
      pixels[x] = ((pixels[x] & 0xFFFFFF) | 1 << 24) & (depths[x] == 0 ? 0 : UINT32_MAX);
  }

  void fill_background(uint32_t* block) {
    const auto visit_block = [block, stride = stride_](auto visit_pixel) {
      for (size_t y = 0; y < kBlockSize; ++y) std::for_each_n(block + (y * stride), kBlockSize, visit_pixel);
    };
    // Two sums of 16 bits each.
    uint32_t even_sums = 0;
    uint32_t odd_sums = 0;
    visit_block([&](uint32_t pixel) {
      even_sums += pixel & 0xFF00FF;
      odd_sums += (pixel >> 8) & 0xFF00FF;
    });
    const uint32_t count = odd_sums >> 16;
    if (count == kBlockSize * kBlockSize) return;
    if (count > 0)
      fill_color_ = (even_sums & 0xFFFF) / count | (odd_sums & 0xFFFF) / count << 8 | (even_sums >> 16) / count << 16;
    visit_block([color = fill_color_](uint32_t& pixel) { pixel |= color & ((pixel >> 24) - 1); });
  }

  ColorView colors_;
  std::span<const uint16_t> depths_;
  size_t width_;
  size_t stride_;
  std::vector<uint32_t> pixels_;
  std::array<JSAMPROW, kBlockSize> rows_{};
  uint32_t fill_color_ = 0;
};

void read_scans(jpeg_decompress_struct& info) {
  while (jpeg_consume_input(&info) != JPEG_REACHED_EOI) {
    if (info.input_scan_number > kMaxScanCount) {
      throw InputError(fmt::format("the colour image has more than {} scans", kMaxScanCount));
    }
  }
}

}  // namespace

std::vector<ByteVector> encode_colors(const PayloadHeader& header, const ColorView& colors,
                                      std::span<const uint16_t> depths, int quality,
                                      std::span<const double> quantizer_scales) {
  constexpr std::array kColorSpaces = {JCS_EXT_RGBX, JCS_EXT_BGRX, JCS_EXT_RGBX, JCS_EXT_BGRX};
  const std::vector<jpeg_scan_info> scans = make_scan_script(header.layer_count);
  BlockRow block_row(colors, depths, header.width);
  VectorDestination destination;
  JpegObject<jpeg_compress_struct>().run_guarded([&](jpeg_compress_struct& info) {
    jpeg_create_compress(&info);
    info.dest = &destination;
    info.image_width = header.width;
    info.image_height = header.height;
    info.input_components = 4;
    info.in_color_space = kColorSpaces.at(static_cast<size_t>(colors.format));
    jpeg_set_defaults(&info);
    jpeg_set_quality(&info, quality, TRUE);
    scale_quantizers(info, quantizer_scales);
    info.scan_info = scans.data();
    info.num_scans = static_cast<int>(scans.size());
    jpeg_start_compress(&info, TRUE);
    for (size_t top = 0; top < header.height; top += kBlockSize) {
      const size_t row_count = std::min(kBlockSize, header.height - top);
      jpeg_write_scanlines(&info, block_row.load_rows(top, row_count), row_count);
    }
    jpeg_finish_compress(&info);
  });
  return split_scans(destination.bytes, header.layer_count);
}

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
