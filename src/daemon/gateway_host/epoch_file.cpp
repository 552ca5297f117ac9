#include "daemon/gateway_host/epoch_file.h"

#include "core/base/error.h"
#include "core/wire/codec.h"
#include "platform/files/read_file.h"
#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr Duration kWritePollInterval = 2ms;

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

StoredEpochs read_epochs(const std::filesystem::path& path) try {
  const std::string content = read_file(path, kMaxStateSize);
  return decode_message<StoredEpochs>(ByteVector(content.begin(), content.end())).value_or(StoredEpochs{});
} catch (const InputError&) {
  return {};
}

}  // namespace

EpochFile::EpochFile(TimePoint now, const std::filesystem::path& path, DataTrackService& tracks)
    : store_(tracks.get_epoch_store()), writer_(path) {
  StoredEpochs epochs = read_epochs(path);
  epochs.shift_times(-read_unix_offset());
  tracks.restore_epochs(now, epochs.records);
}

EpochFile::~EpochFile() {
  store_.finish_write();  // The writer replaces a pending request.
  store_.request_write();
  start_write(read_process_clock());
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
  start_write(now);
  return is_write_pending_ ? now + kWritePollInterval : kNever;
}

void EpochFile::start_write(TimePoint now) {
  std::optional<std::vector<DataEpochRecord>> records = store_.start_write(now);
  if (!records) return;
  StoredEpochs epochs{std::move(*records)};
  epochs.shift_times(read_unix_offset());
  const ByteVector bytes = encode_message(epochs);
  writer_.request_write({bytes.begin(), bytes.end()});
  is_write_pending_ = true;
}

}  // namespace viewcast
