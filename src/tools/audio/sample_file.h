#pragma once

#include <fcntl.h>
#include <fmt/core.h>

#include <string>

#include "core/base/error.h"
#include "platform/files/file_descriptor.h"

namespace viewcast::audio {

// Opens a file or pipe of samples with open's `flags`. The path "-" is standard_descriptor. Throws InputError.
inline FileDescriptor open_sample_file(const std::string& path, int flags, int standard_descriptor) {
  FileDescriptor file(path == "-" ? dup(standard_descriptor) : open(path.c_str(), flags | O_CLOEXEC, 0666));
  if (file.get() < 0)
    throw InputError(fmt::format("{}: cannot open: {}", path, std::generic_category().message(errno)));
  if (isatty(file.get()) != 0) throw InputError(fmt::format("\"{}\" is a terminal; use a pipe or a file", path));
  return file;
}

}  // namespace viewcast::audio
