#include "platform/runtime/udp_host.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include <atomic>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>

#include "platform/runtime/fallback_sockets.h"
#include "platform/runtime/idle_meter.h"
#include "platform/runtime/liveness_sender.h"
#include "platform/runtime/poll_timer.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/receive_batch.h"
#include "platform/runtime/send_batch.h"
#include "platform/runtime/turn_limiter.h"

namespace viewcast {
namespace {

constexpr Duration kIdleSampleInterval = 500ms;
constexpr unsigned long kTimerSlackNs = 1000;  // The kernel's default is 50 us.

}  // namespace

class UdpHost::Implementation {
 public:
  explicit Implementation(const UdpHostConfig& config)
      : socket(config),
        fallback_sockets(config, counters),
        turn_limiter_(config.busy_turn_interval, socket.get_receive_buffer_size()),
        idle_sample_time_(config.busy_turn_interval > 0us ? kDistantPast : kNever),
        wakeup_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

  void run_endpoint(Endpoint& endpoint) {
    check_system_call(prctl(PR_SET_TIMERSLACK, kTimerSlackNs), "prctl");
    std::unique_lock lock(turn_mutex_);
    next_time_ = kDistantPast;
    bool should_stop = false;
    while (!should_stop) {
      std::array<pollfd, 5> requests = {{{.fd = socket.get_descriptor(), .events = POLLIN},
                                         {.fd = wakeup_.get(), .events = POLLIN},
                                         {.fd = signals_.get(), .events = POLLIN},
                                         {.fd = fallback_sockets.get_descriptor(), .events = POLLIN},
                                         {.fd = timer_.get_file_descriptor(), .events = POLLIN}}};
      const TimePoint wait_time = read_process_clock();
      if (!wait_for_turn_limit(std::span(requests).first(4))) {
        timer_.set_time(next_time_);
        idle_endpoint_ = &endpoint;
        lock.unlock();
        poll_descriptors(requests, -1);
        lock.lock();
        idle_endpoint_ = nullptr;
      }
      const TimePoint turn_time = read_process_clock();
      idle_time += turn_time - wait_time;
      const uint64_t previous_byte_count = counters.received_byte_count;
      reply_addresses.expire_entries(turn_time);
      read_time_ = turn_time;
      if (requests[0].revents != 0 || requests[3].revents != 0) receive_datagrams(endpoint);
      fallback_sockets.close_idle_sockets(turn_time);
      if (const Duration elapsed_time = turn_time - idle_sample_time_; elapsed_time >= kIdleSampleInterval) {
        idle_sample_time_ = turn_time;
        const Duration sample_idle_time = idle_time - std::exchange(idle_time_at_sample_, idle_time);
        turn_limiter_.record_busy_share(1 - (to_seconds(sample_idle_time) / to_seconds(elapsed_time)));
        core_idle_share = idle_meter_.measure_idle_share();
        turn_limiter_.record_idle_share(core_idle_share);
      }
      turn_limiter_.record_turn(turn_time, counters.received_byte_count - previous_byte_count,
                                endpoint.get_max_turn_interval().value_or(Duration::max()),
                                endpoint.get_min_turn_interval());
      if (requests[2].revents != 0) run_signal_handlers();
      // Read first, so that the tasks which were posted before request_stop still run.
      should_stop = is_stop_requested;
      if (requests[1].revents != 0) acknowledge_wakeup();
      if (requests[1].revents != 0 || should_stop) run_tasks();
      advance_endpoint(endpoint);
    }
    is_stop_requested = false;
  }

  void run_turn() {
    const std::unique_lock lock(turn_mutex_, std::try_to_lock);
    if (!lock || idle_endpoint_ == nullptr) return wake_loop();
    receive_datagrams(*idle_endpoint_);
    advance_endpoint(*idle_endpoint_);
    timer_.set_time(next_time_);
  }

  void close_task_queue() {
    std::vector<Task> tasks;  // Destroyed after the lock's release.
    const std::scoped_lock lock(task_mutex_);
    is_task_queue_closed_ = true;
    tasks.swap(tasks_);
  }

  bool post_task(Task task, size_t max_task_count) {
    {
      const std::scoped_lock lock(task_mutex_);
      if (is_task_queue_closed_ || tasks_.size() >= max_task_count) return false;
      tasks_.push_back(std::move(task));
    }
    wake_loop();
    return true;
  }

  void wake_loop() {
    if (!is_wakeup_pending_.exchange(true)) check_system_call(eventfd_write(wakeup_.get(), 1), "eventfd_write");
  }

  void set_signal_handler(int signal_number, Task handler) {
    signal_handlers_[signal_number] = std::move(handler);
    sigset_t signal_set;
    sigemptyset(&signal_set);
    for (const auto& entry : signal_handlers_) sigaddset(&signal_set, entry.first);
    pthread_sigmask(SIG_BLOCK, &signal_set, nullptr);
    signals_ = FileDescriptor(check_system_call(signalfd(-1, &signal_set, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
  }

  UdpSocket socket;
  UdpHostCounters counters;
  ReplyAddressTable reply_addresses;
  SendBatch send_batch{socket, reply_addresses, counters};
  FallbackSockets fallback_sockets;
  std::optional<LivenessSender> liveness_sender;  // From the first notice on.
  Duration send_delay{};
  Duration receive_delay{};
  Duration idle_time{};
  double core_idle_share = 1;
  std::atomic<bool> is_stop_requested = false;

 private:
  TimePoint update_time() { return endpoint_time_ = std::max(endpoint_time_, read_process_clock()); }

  // Returns whether a descriptor is ready.
  static bool poll_descriptors(std::span<pollfd> requests, int timeout_ms) {
    const int result = poll(requests.data(), requests.size(), timeout_ms);
    if (result < 0 && errno != EINTR) check_system_call(result, "poll");
    return result > 0;
  }

  // Returns whether the limit delayed the turn and there is work by now, which spares a busy loop its timer.
  bool wait_for_turn_limit(std::span<pollfd> requests) {
    const Duration delay = turn_limiter_.get_next_turn_time() - read_process_clock();
    if (delay <= 0us) return false;
    std::this_thread::sleep_for(delay);
    const TimePoint now = read_process_clock();
    turn_limiter_.record_wakeup_delay(now - turn_limiter_.get_next_turn_time());
    return poll_descriptors(requests, 0) || now >= next_time_;
  }

  void advance_endpoint(Endpoint& endpoint) {
    const TimePoint now = update_time();
    receive_delay = std::max(now - read_time_, 0us);
    next_time_ = endpoint.advance(now);
    send_batch.send_datagrams();
    fallback_sockets.send_datagrams();
    send_delay = read_process_clock() - now;
    if (liveness_sender) liveness_sender->record_turn(now);
  }

  void receive_datagrams(Endpoint& endpoint) {
    const auto deliver_batches = [&] {
      const bool may_have_more = receive_batch_.deliver_datagrams(endpoint, endpoint_time_);
      read_time_ = receive_batch_.get_read_time();
      return fallback_sockets.deliver_datagrams(endpoint, endpoint_time_) || may_have_more;
    };
    if (!deliver_batches()) return;
    const TimePoint end_time = read_process_clock() + get_receive_time_limit(send_delay);
    while (deliver_batches() && read_process_clock() < end_time) {
    }
  }

  void run_signal_handlers() {
    signalfd_siginfo signal_info{};
    while (read(signals_.get(), &signal_info, sizeof(signal_info)) == sizeof(signal_info)) {
      signal_handlers_.at(static_cast<int>(signal_info.ssi_signo))(update_time());
    }
  }

  void acknowledge_wakeup() {
    eventfd_t wakeup_count = 0;
    check_system_call(eventfd_read(wakeup_.get(), &wakeup_count), "eventfd_read");
    is_wakeup_pending_ = false;
  }

  void run_tasks() {
    std::vector<Task> tasks;
    {
      const std::scoped_lock lock(task_mutex_);
      tasks.swap(tasks_);
    }
    for (const Task& task : tasks) task(update_time());
  }

  std::mutex turn_mutex_;              // Held by the thread that calls the endpoint.
  Endpoint* idle_endpoint_ = nullptr;  // Set while the loop waits for its descriptors.
  TimePoint next_time_;                // What the endpoint's advance last returned.
  PollTimer timer_;
  ReceiveBatch receive_batch_{socket, reply_addresses, counters};
  TimePoint endpoint_time_ = kDistantPast;  // The latest time that was passed to the endpoint.
  TimePoint read_time_ = kNever;            // The datagrams that arrived earlier have been delivered.
  TurnLimiter turn_limiter_;
  IdleMeter idle_meter_;
  TimePoint idle_sample_time_;
  Duration idle_time_at_sample_{};
  FileDescriptor wakeup_;
  std::atomic<bool> is_wakeup_pending_ = false;
  std::mutex task_mutex_;
  std::vector<Task> tasks_;
  bool is_task_queue_closed_ = false;
  FileDescriptor signals_;
  std::map<int, Task> signal_handlers_;
};

UdpHost::UdpHost(const UdpHostConfig& config) : implementation_(std::make_unique<Implementation>(config)) {}

UdpHost::~UdpHost() = default;

MutableByteSpan UdpHost::allocate_datagram(const SocketAddress& destination, size_t size) {
  SendBatch* fallback_batch = implementation_->fallback_sockets.find_send_batch(destination.socket_id);
  return (fallback_batch != nullptr ? *fallback_batch : implementation_->send_batch)
      .allocate_datagram(destination, size);
}

uint16_t UdpHost::open_fallback_socket(TimePoint now) {
  return implementation_->fallback_sockets.open_socket(now);
}

// If the Hello left from another source than the route's, the peer's firewall may admit only that one.
void UdpHost::record_dial_response(const SocketAddress& address) {
  ReplyAddressTable& table = implementation_->reply_addresses;
  const std::optional<SocketAddress> source = table.find_local_address(address);
  if (source && source == find_route_source(address)) table.release_local_address(address);
}

Duration UdpHost::get_send_delay() const {
  return implementation_->send_delay;
}

Duration UdpHost::get_receive_delay() const {
  return implementation_->receive_delay;
}

void UdpHost::set_liveness_notices(const std::vector<LivenessNotice>& notices) {
  Implementation& self = *implementation_;
  std::vector<LivenessSender::Entry> entries;
  entries.reserve(notices.size());
  for (const LivenessNotice& notice : notices)
    entries.push_back({notice, self.reply_addresses.get_entry(notice.destination).scope_id});
  if (!self.liveness_sender) self.liveness_sender.emplace(self.socket);
  self.liveness_sender->set_entries(std::move(entries));
}

void UdpHost::run_endpoint(Endpoint& endpoint) {
  implementation_->run_endpoint(endpoint);
}

void UdpHost::request_stop() {
  implementation_->is_stop_requested = true;
  implementation_->wake_loop();
}

void UdpHost::close_task_queue() {
  implementation_->close_task_queue();
}

bool UdpHost::post_task(Task task) {
  return implementation_->post_task(std::move(task), kMaxPendingTaskCount);
}

void UdpHost::post_required_task(Task task) {
  implementation_->post_task(std::move(task), SIZE_MAX);
}

void UdpHost::request_advance() {
  implementation_->wake_loop();
}

void UdpHost::run_turn() {
  implementation_->run_turn();
}

void UdpHost::set_signal_handler(int signal_number, Task handler) {
  implementation_->set_signal_handler(signal_number, std::move(handler));
}

SocketAddress UdpHost::get_local_address() const {
  return implementation_->socket.get_local_address();
}

size_t UdpHost::get_receive_buffer_size() const {
  return implementation_->socket.get_receive_buffer_size();
}

Duration UdpHost::get_idle_time() const {
  return implementation_->idle_time;
}

double UdpHost::get_core_idle_share() const {
  return implementation_->core_idle_share;
}

std::vector<std::string> UdpHost::get_missing_features() const {
  return implementation_->socket.get_missing_features();
}

UdpHostCounters UdpHost::get_counters() const {
  return implementation_->counters;
}

}  // namespace viewcast
