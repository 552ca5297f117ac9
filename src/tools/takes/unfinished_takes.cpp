#include "tools/takes/unfinished_takes.h"

#include <algorithm>

#include "platform/files/sync_file.h"
#include "platform/files/write_file.h"

namespace viewcast::takes {

void UnfinishedTakes::add_take(const std::string& take_name) const {
  create_synced_directories(directory_);
  write_text_file(directory_ / take_name, "");
}

void UnfinishedTakes::remove_take(const std::string& take_name) const {
  std::error_code error;
  remove(directory_ / take_name, error);
}

std::vector<std::string> UnfinishedTakes::extract_takes() const {
  std::vector<std::string> names;
  std::error_code error;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory_, error))
    names.push_back(path.filename());
  std::ranges::sort(names);
  for (const std::string& name : names) remove_take(name);
  return names;
}

}  // namespace viewcast::takes
