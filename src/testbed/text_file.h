#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

#include "base/error.h"

namespace viewcast::testbed {

inline std::string read_text_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) throw InputError(fmt::format("{}: cannot open the file", path.string()));
  return (std::ostringstream() << file.rdbuf()).str();
}

}  // namespace viewcast::testbed
