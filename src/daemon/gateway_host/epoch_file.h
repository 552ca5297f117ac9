// Keeps the records of the site's DataEpochTable in one file, SITE-gateway-INDEX.epochs. Their times are Unix times
// there, since the process clock starts again with the machine. The file starts with an XXH64 checksum of the rest in
// hexadecimal, and holds no message. A damaged one counts as empty.
#pragma once

#include "core/data_tracks/data_track_service.h"
#include "daemon/gateway_host/state_file_writer.h"

namespace viewcast {

// The records' times are on the process clock. Damaged content has no records.
std::string format_epoch_file(std::vector<DataEpochRecord> records);
std::vector<DataEpochRecord> parse_epoch_file(std::string_view content);

class EpochFile {
 public:
  // Restores the epochs of `tracks`, whose gateway must not have started.
  EpochFile(TimePoint now, const std::filesystem::path& path, DataTrackService& tracks);
  // Writes the last changes. No message can follow them, so the ends of this process's epochs are known.
  ~EpochFile();

  // Call it before the gateway's advance. Returns the time of the next call. Does not wait for the disk.
  TimePoint advance(TimePoint now);

 private:
  DataEpochStore& store_;
  StateFileWriter writer_;
  TimePoint start_time_;
  std::vector<DataEpochRecord> records_;  // Of the last write.
  bool is_write_pending_ = false;
  std::string write_error_;  // Of the last write.
};

}  // namespace viewcast
