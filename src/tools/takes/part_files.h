// The two files of one part of a take:
//
//   DIRECTORY/on-air/TAKE/SITE-NUMBER.mcap
//   DIRECTORY/off-air/TAKE/SITE-NUMBER.off-air.mcap
//
// A copy of on-air/ therefore holds nothing that was captured off the air. The second file exists only if it is needed.
// A part that does not continue this directory's numbers has its id in its names, as in SITE-1-ID.mcap, so that the
// copies from two disks of a site do not overwrite each other.
#pragma once

#include <functional>
#include <map>

#include "tools/recording/recording_sink.h"
#include "tools/takes/part_report.h"

namespace viewcast::takes {

struct PartFileOptions {
  // The take was started off the air. Its name is private too, so the part has only the off-air file, with every item.
  bool is_private_take = false;
  // The take started before this recorder, so another disk may have an earlier part of this site.
  bool may_have_predecessor = false;
};

class PartFiles final : public recording::RecordingSink {
 public:
  // Takes the first part number that is free. `make_report` leaves out part_number, is_off_air and off_air_sources.
  PartFiles(const std::filesystem::path& directory, std::function<PartReport()> make_report,
            PartFileOptions options = {});

  void write_frame(const recording::RecordedFrame& frame, bool is_private) override;
  void write_layout(uint64_t time_ns, const SpaceLayout& layout) override;
  // Ends each chunk with a report.
  void flush_chunk() override;
  void poll_tasks() override;
  void finish_files();

  [[nodiscard]] bool has_off_air_file() const { return off_air_.has_value(); }

 private:
  struct OffAirSource {
    recording::SourceReport report{"", {}};
    uint64_t item_count = 0;  // On and off the air. Consecutive off-air items form one gap.
  };

  void create_off_air_file();

  std::function<PartReport()> make_report_;
  int part_number_ = 0;
  uint64_t part_id_;  // Random.
  std::filesystem::path off_air_path_;
  std::optional<recording::RecordingOutput> on_air_;
  std::optional<recording::RecordingOutput> off_air_;
  std::map<std::string, OffAirSource, std::less<>> sources_;
  uint64_t time_ns_ = 0;  // Of the newest frame or message, or of the part's start.
  std::string layout_text_;
};

}  // namespace viewcast::takes
