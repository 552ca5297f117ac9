#include "tools/music/piece_input.h"

#include <optional>

#include "core/base/error.h"

namespace viewcast::music {
namespace {

constexpr int kBufferSize = 32 << 10;
constexpr int64_t kFieldSize = 4;
constexpr int64_t kChunkHeaderSize = 8;
// From the start of the chunk COMM, whose number of channels precedes it.
constexpr int64_t kFrameCountOffset = kChunkHeaderSize + 2;

}  // namespace

PieceInput::PieceInput(const std::string& url) {
  AVIOContext* file = nullptr;
  if (const int result = avio_open(&file, url.c_str(), AVIO_FLAG_READ); result < 0)
    throw InputError(media::format_error(result));
  file_.reset(file);
  patches_ = list_aiff_patches(file);
  if (const int64_t result = avio_seek(file, 0, SEEK_SET); result < 0)
    throw InputError(media::format_error(static_cast<int>(result)));
  if (patches_.empty()) return;
  auto* buffer = media::check_allocation(static_cast<uint8_t*>(av_malloc(kBufferSize)));
  patched_file_.reset(avio_alloc_context(buffer, kBufferSize, /*write_flag=*/0, this, read_bytes, nullptr, seek_file));
  if (!patched_file_) av_free(buffer);
  media::check_allocation(patched_file_.get());
}

std::vector<PieceInput::Patch> PieceInput::list_aiff_patches(AVIOContext* file) {
  if (avio_rl32(file) != MKTAG('F', 'O', 'R', 'M')) return {};
  avio_skip(file, kFieldSize);
  const uint32_t form_type = avio_rl32(file);
  if (form_type != MKTAG('A', 'I', 'F', 'F') && form_type != MKTAG('A', 'I', 'F', 'C')) return {};
  const int64_t file_size = avio_size(file);
  const auto extend_chunk = [&](int64_t offset) {
    return Patch{offset + kFieldSize, static_cast<uint32_t>(file_size - offset - kChunkHeaderSize)};
  };
  std::optional<Patch> frame_count;
  for (int64_t offset = avio_tell(file);
       offset + kChunkHeaderSize <= file_size && avio_seek(file, offset, SEEK_SET) >= 0;) {
    const uint32_t tag = avio_rl32(file);
    const int64_t size = avio_rb32(file);
    if (tag == MKTAG('C', 'O', 'M', 'M')) frame_count = {.offset = offset + kFrameCountOffset, .value = 0};  // Unknown.
    if (tag == MKTAG('S', 'S', 'N', 'D')) {
      if (!frame_count || (size > 0 && offset + kChunkHeaderSize + size <= file_size)) break;
      return {extend_chunk(0), *frame_count, extend_chunk(offset)};
    }
    offset += kChunkHeaderSize + size + (size % 2);
  }
  return {};
}

int PieceInput::read_bytes(void* opaque, uint8_t* bytes, int size) {
  const auto& input = *static_cast<const PieceInput*>(opaque);
  const int64_t offset = avio_tell(input.file_.get());
  const int result = avio_read(input.file_.get(), bytes, size);
  for (const Patch& patch : input.patches_) {
    for (int64_t field_index = 0; field_index < kFieldSize; ++field_index) {
      const int64_t index = patch.offset + field_index - offset;
      if (index >= 0 && index < result)
        bytes[index] = static_cast<uint8_t>(patch.value >> (8 * (kFieldSize - 1 - field_index)));
    }
  }
  return result;
}

int64_t PieceInput::seek_file(void* opaque, int64_t offset, int whence) {
  AVIOContext* file = static_cast<const PieceInput*>(opaque)->file_.get();
  return (whence & AVSEEK_SIZE) != 0 ? avio_size(file) : avio_seek(file, offset, whence);
}

// FFmpeg may have replaced the buffer.
void PieceInput::free_context(AVIOContext** context) {
  av_free((*context)->buffer);
  avio_context_free(context);
}

}  // namespace viewcast::music
