// The takes of which a recorder has an open part, as empty files: DIRECTORY/unfinished/SITE/TAKE. Its successor reports
// them, since it may never join such a take, and then has no part that shows the gap.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace viewcast::takes {

class UnfinishedTakes {
 public:
  UnfinishedTakes(const std::filesystem::path& directory, const std::string& site_name)
      : directory_(directory / "unfinished" / site_name) {}

  // Throws if the disk fails.
  void add_take(const std::string& take_name) const;
  // These two ignore errors of the disk, which the next part reports.
  void remove_take(const std::string& take_name) const;
  [[nodiscard]] std::vector<std::string> extract_takes() const;

 private:
  std::filesystem::path directory_;
};

}  // namespace viewcast::takes
