#include "daemon/gateway_host/revocation_worker.h"

#include <utility>

#include "platform/files/signal_block.h"
#include "platform/log/log.h"

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 200ms;

}  // namespace

RevocationWorker::RevocationWorker(const GatewayFile& file, const std::filesystem::path& file_path,
                                   SecurityProvider& security)
    : security_(security), file_(file, file_path, security) {
  const SignalBlock signal_block;
  thread_ = std::jthread([this](const std::stop_token& token) {
    while (!token.stop_requested()) {
      synchronize_files();
      std::unique_lock lock(mutex_);
      request_condition_.wait_for(lock, token, kPollInterval, [this] { return !requested_lists_.empty(); });
    }
    synchronize_files();
  });
}

RevocationWorker::~RevocationWorker() {
  request_storage();
  thread_.request_stop();
  thread_.join();
  if (!write_error_.empty()) write_log_line("the revocation list is not stored: {}", write_error_);
}

void RevocationWorker::request_storage() {
  const uint64_t version = security_.get_revocation_version();
  if (std::exchange(requested_version_, version) == version) return;
  const std::scoped_lock lock(mutex_);
  requested_lists_ = security_.get_revocations().get_lists();
  request_condition_.notify_one();
}

std::vector<std::string> RevocationWorker::apply_lists(TimePoint now, Gateway& gateway) {
  const std::scoped_lock lock(mutex_);
  const std::vector<RevocationList> lists = std::exchange(loaded_lists_, {});
  for (const RevocationList& list : lists) gateway.update_revocation_list(now, list.signed_bytes);
  if (lists.size() > 1) log_lines_.push_back(format_divergence(security_) + "; " + kDivergenceRemedy);
  return std::exchange(log_lines_, {});
}

void RevocationWorker::synchronize_files() {
  std::vector<std::string> lines = file_.load_lists();
  std::unique_lock lock(mutex_);
  for (RevocationList& list : std::exchange(requested_lists_, {})) file_.add_list(std::move(list));
  const RevocationSet& lists = file_.get_lists();
  if (std::exchange(published_version_, lists.get_version()) != lists.get_version()) {
    loaded_lists_ = lists.get_lists();
    lines.push_back(fmt::format("revocation list {} is in force", lists.get_lists()[0].version));
  }
  lock.unlock();
  if (const std::string error = file_.store_lists(); std::exchange(write_error_, error) != error) {
    lines.push_back(error.empty() ? "the revocation list is stored"
                                  : fmt::format("the revocation list is not stored: {}; the gateway retries", error));
  }
  lock.lock();
  std::ranges::move(lines, std::back_inserter(log_lines_));
}

}  // namespace viewcast
