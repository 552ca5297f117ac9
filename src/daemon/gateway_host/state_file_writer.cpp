#include "daemon/gateway_host/state_file_writer.h"

#include <utility>

#include "platform/files/signal_block.h"
#include "platform/files/sync_file.h"
#include "platform/log/log.h"
#include "platform/security/private_file.h"

namespace viewcast {
namespace {

constexpr std::chrono::seconds kRetryInterval{1};

}  // namespace

std::string write_state_file(const std::filesystem::path& path, std::string_view content,
                             StateFormatter format_content) {
  try {
    create_synced_directories(std::filesystem::absolute(path).parent_path());
    write_private_file(path, [&](const std::filesystem::path& new_file) {
      return format_content == nullptr ? std::string(content) : format_content(content, new_file);
    });
    return {};
  } catch (const std::exception& error) {
    return error.what();
  }
}

StateFileWriter::StateFileWriter(std::filesystem::path path, StateFormatter format_content)
    : path_(std::move(path)), format_content_(format_content) {
  const SignalBlock signal_block;
  thread_ = std::jthread([this](const std::stop_token& token) { write_requests(token); });
}

StateFileWriter::~StateFileWriter() {
  thread_.request_stop();
  thread_.join();
  if (progress_.is_pending) write_log_line("the last change of {} is not stored: {}", path_.string(), progress_.error);
}

void StateFileWriter::request_write(std::string content) {
  const std::scoped_lock lock(mutex_);
  requested_content_ = std::move(content);
  progress_.is_pending = true;
  request_condition_.notify_one();
}

StateFileWriter::Progress StateFileWriter::take_progress() {
  const std::scoped_lock lock(mutex_);
  return {.stored_content = std::exchange(progress_.stored_content, std::nullopt),
          .error = progress_.error,
          .is_pending = progress_.is_pending};
}

void StateFileWriter::write_requests(const std::stop_token& token) {
  std::unique_lock lock(mutex_);
  const auto has_request = [this] { return requested_content_.has_value(); };
  std::string content;
  for (bool is_last_attempt = false; !is_last_attempt;) {
    if (progress_.is_pending) {
      request_condition_.wait_for(lock, token, kRetryInterval, has_request);
    } else if (!request_condition_.wait(lock, token, has_request)) {
      return;
    }
    is_last_attempt = token.stop_requested();
    if (auto request = std::exchange(requested_content_, std::nullopt)) content = std::move(*request);
    lock.unlock();
    std::string error = write_state_file(path_, content, format_content_);
    lock.lock();
    if (error.empty()) progress_.stored_content = content;
    progress_.is_pending = !error.empty() || has_request();
    progress_.error = std::move(error);
  }
}

}  // namespace viewcast
