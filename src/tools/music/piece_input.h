// The bytes of a music file, as FFmpeg's demuxers read them.
//
// A program that writes AIFF to a pipe cannot return to the header, and leaves its sizes at 0 or at a placeholder.
// FFmpeg's demuxer believes them, so such a file is read with the sizes that follow from its length.
#pragma once

extern "C" {
#include <libavformat/avio.h>
}

#include <vector>

#include "tools/media/media_decoder.h"

namespace viewcast::music {

class PieceInput {
 public:
  // The file must have at most 4 GiB if it is an AIFF file. Throws InputError.
  explicit PieceInput(const std::string& url);
  PieceInput(const PieceInput&) = delete;
  PieceInput& operator=(const PieceInput&) = delete;

  [[nodiscard]] AVIOContext* get_context() const { return patched_file_ ? patched_file_.get() : file_.get(); }

 private:
  // A big-endian field of 32 bits, and the value that is read in its place.
  struct Patch {
    int64_t offset = 0;
    uint32_t value = 0;
  };

  // Empty unless the file is AIFF, and its sound chunk has the size 0 or ends after the file.
  static std::vector<Patch> list_aiff_patches(AVIOContext* file);
  static int read_bytes(void* opaque, uint8_t* bytes, int size);
  static int64_t seek_file(void* opaque, int64_t offset, int whence);
  static void free_context(AVIOContext** context);

  media::Handle<AVIOContext, avio_closep> file_;
  std::vector<Patch> patches_;
  media::Handle<AVIOContext, free_context> patched_file_;
};

}  // namespace viewcast::music
