// Finds the frames and messages that two files of a merge share. The parts of a site overlap if its recorder was
// replaced, or was restarted within a deadline.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <tuple>

#include "tools/recording/recording_file.h"

namespace viewcast::takes {

class DuplicateFilter {
 public:
  // Call it for the items in the order of their times. `file` is any address that identifies the item's file.
  bool is_duplicate(const recording::RecordedFrame& item, const void* file) {
    for (; !entries_.empty() && entries_.front().first + kWindowNs < item.instant_time_ns; entries_.pop_front())
      files_.erase(entries_.front().second);
    const auto [entry, is_new] = files_.try_emplace({std::string(item.stream_name), item.epoch, item.sequence}, file);
    if (is_new) entries_.emplace_back(item.instant_time_ns, entry);
    return entry->second != file;
  }

 private:
  // Two recorders date an item differently, by their clock errors.
  static constexpr uint64_t kWindowNs = 3'000'000'000;

  // By source, epoch and sequence.
  using FileMap = std::map<std::tuple<std::string, uint64_t, uint64_t>, const void*>;

  FileMap files_;
  std::deque<std::pair<uint64_t, FileMap::iterator>> entries_;  // With their times, oldest first.
};

}  // namespace viewcast::takes
