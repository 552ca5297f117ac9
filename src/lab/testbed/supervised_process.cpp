#include "lab/testbed/supervised_process.h"

#include <csignal>
#include <utility>

#include "platform/time_source/time_source.h"

namespace viewcast::testbed {

using scenario::Signal;

void SupervisedProcess::start() {
  if (child_ || kill_count_ > 0) return;
  silent_socket_.reset();
  if (!std::exchange(keeps_state_, true) && !plan_.state_directory.empty()) {
    std::filesystem::create_directory(plan_.state_directory);
    for (const auto& entry : std::filesystem::directory_iterator(plan_.state_directory)) {
      if (!has_started_ || entry.path().extension() != kReferenceSnapshotExtension) std::filesystem::remove_all(entry);
    }
  }
  has_started_ = true;
  child_ = std::make_unique<ChildProcess>(plan_.command);
  if (pause_count_ > 0) child_->send_signal(SIGSTOP);
  // Restarts run the launcher's own image, also if a build has replaced its file in the meantime.
  plan_.command.arguments.front() = kOwnExecutable;
}

std::unique_ptr<ChildProcess> SupervisedProcess::start_duplicate() {
  if (!is_running()) return nullptr;
  read_usage();
  earlier_cpu_time_ += std::exchange(child_cpu_time_, {});
  std::unique_ptr<ChildProcess> older_child = std::move(child_);
  start();
  return older_child;
}

void SupervisedProcess::begin_fault(Signal signal) {
  ++(signal == Signal::kStop ? pause_count_ : kill_count_);
  if (!child_) return;
  if (signal == Signal::kStop) {
    child_->send_signal(SIGSTOP);
    return;
  }
  read_usage();
  is_exit_expected_ = true;
  child_->send_signal(signal == Signal::kKill ? SIGKILL : SIGTERM);
}

void SupervisedProcess::end_fault(Signal signal) {
  if (signal != Signal::kStop) {
    --kill_count_;
    start();
  } else if (--pause_count_ == 0 && child_) {
    child_->send_signal(SIGCONT);
  }
}

void SupervisedProcess::request_stop() {
  begin_fault(Signal::kTerminate);
  if (child_) child_->send_signal(SIGCONT);
}

std::optional<int> SupervisedProcess::poll_exit() {
  const std::optional<int> wait_status = child_ ? child_->poll_exit() : std::nullopt;
  if (!wait_status) return std::nullopt;
  child_.reset();
  earlier_cpu_time_ += std::exchange(child_cpu_time_, {});
  if (listen_address_) silent_socket_ = emulator::EmulatorSocket::try_bind(*listen_address_);
  if (!std::exchange(is_exit_expected_, false)) return wait_status;
  start();
  return std::nullopt;
}

ResourceUsage SupervisedProcess::read_usage() {
  ResourceUsage usage = child_ ? child_->read_usage() : ResourceUsage{};
  child_cpu_time_ = std::max(child_cpu_time_, usage.cpu_time);
  usage.cpu_time = earlier_cpu_time_ + child_cpu_time_;
  return usage;
}

}  // namespace viewcast::testbed
