#include "daemon/gateway_host/epoch_file.h"

#include <fmt/format.h>

#include "core/base/error.h"
#include "core/base/xxhash.h"
#include "core/wire/codec.h"
#include "platform/files/read_file.h"
#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr Duration kWritePollInterval = 2ms;
constexpr size_t kChecksumSize = 16;

struct StoredEpochs {
  static constexpr bool kIsCompact = true;

  std::vector<DataEpochRecord> records;

  void shift_times(Duration offset) {
    for (DataEpochRecord& record : records) {
      record.last_capture_time += offset;
      record.activity_time += offset;
    }
  }
  static auto tie_fields(auto& self) { return std::tie(self.records); }
};

// From the process clock to Unix time.
Duration read_unix_offset() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()) -
         read_process_clock().time_since_epoch();
}

std::string prepend_checksum(const ByteVector& body) {
  return fmt::format("{:0{}x}", XXH64(body.data(), body.size(), 0), kChecksumSize).append(body.begin(), body.end());
}

std::vector<DataEpochRecord> read_records(const std::filesystem::path& path) try {
  return parse_epoch_file(read_file(path, kMaxStateSize));
} catch (const InputError&) {
  return {};
}

}  // namespace

std::string format_epoch_file(std::vector<DataEpochRecord> records) {
  StoredEpochs epochs{std::move(records)};
  epochs.shift_times(read_unix_offset());
  return prepend_checksum(encode_message(epochs));
}

std::vector<DataEpochRecord> parse_epoch_file(std::string_view content) {
  if (content.size() <= kChecksumSize) return {};
  const ByteVector body(content.begin() + kChecksumSize, content.end());
  if (content != prepend_checksum(body)) return {};
  StoredEpochs epochs = decode_message<StoredEpochs>(body).value_or(StoredEpochs{});
  epochs.shift_times(-read_unix_offset());
  return std::move(epochs.records);
}

EpochFile::EpochFile(TimePoint now, const std::filesystem::path& path, DataTrackService& tracks)
    : store_(tracks.get_epoch_store()), writer_(path), start_time_(now) {
  tracks.restore_epochs(now, read_records(path));
}

EpochFile::~EpochFile() {
  store_.finish_write();  // The writer replaces a pending request.
  store_.request_write();
  records_ = store_.start_write(read_process_clock()).value_or(records_);
  for (DataEpochRecord& record : records_) record.is_end_unknown &= record.activity_time < start_time_;
  if (!records_.empty()) writer_.request_write(format_epoch_file(records_));
}

TimePoint EpochFile::advance(TimePoint now) {
  if (is_write_pending_) {
    const StateFileWriter::Progress progress = writer_.take_progress();
    if (progress.is_pending && progress.error.empty()) return now + kWritePollInterval;
    if (std::exchange(write_error_, progress.error) != progress.error && !write_error_.empty())
      write_log_line("the tracks' sequence numbers are not stored: {}; check gateway.state_directory", write_error_);
    is_write_pending_ = false;
    store_.finish_write();
  }
  std::optional<std::vector<DataEpochRecord>> records = store_.start_write(now);
  if (!records) return kNever;
  records_ = std::move(*records);
  writer_.request_write(format_epoch_file(records_));
  is_write_pending_ = true;
  return now + kWritePollInterval;
}

}  // namespace viewcast
