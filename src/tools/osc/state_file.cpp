#include "tools/osc/state_file.h"

#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"

namespace viewcast::osc {
namespace {

// Above a bridge's limit of 10,000 cues of 8 KiB.
constexpr size_t kMaxFileSize = 128 << 20;

}  // namespace

void StateFile::load_state(const std::function<void(const nlohmann::json&)>& restore_state) const try {
  if (exists(path_)) restore_state(nlohmann::json::from_cbor(read_file(path_, kMaxFileSize)));
} catch (const std::exception& error) {
  write_log_line("warning: the state in {} was not restored: {}", path_.string(), error.what());
}

bool StateFile::is_write_due(Duration now, uint64_t revision) const {
  return revision != stored_revision_ && now >= next_write_time_ &&
         (!write_task_.valid() || write_task_.wait_for(0s) == std::future_status::ready);
}

void StateFile::store_state(Duration now, uint64_t revision, std::function<nlohmann::json()> format_state) {
  wait_for_write();
  stored_revision_ = revision;
  next_write_time_ = now + kMinWriteInterval;
  write_task_ = std::async(std::launch::async, [this, format_state = std::move(format_state)] {
    try {
      std::string bytes;
      nlohmann::json::to_cbor(format_state(), bytes);
      const std::filesystem::path temporary_path = path_.string() + ".new";
      write_text_file(temporary_path, bytes);
      std::filesystem::rename(temporary_path, path_);
      write_error_.clear();
    } catch (const std::exception& error) {
      if (std::exchange(write_error_, error.what()) != error.what())
        write_log_line("warning: the state will not outlast a restart: {}", error.what());
    }
  });
}

bool StateFile::wait_for_write() {
  if (write_task_.valid()) write_task_.get();
  return write_error_.empty();
}

}  // namespace viewcast::osc
